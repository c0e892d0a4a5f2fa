//! The command `key`, which manages the named operator keys in the configuration file.

use super::deployment::{ConfigurationArguments, read_operator_configuration};
use super::dispatch_output::{print_line, print_table};
use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand};
use quorumloop_configuration::keys::format_public_key;
use quorumloop_configuration::operators::{Operator, Permission};
use quorumloop_configuration::{add_operator, remove_operator};
use quorumloop_controller::Registry;
use serde_json::json;
use std::process::ExitCode;

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Create keys/NAME.key, and add it to the configuration file
    Add {
        /// What the audit log calls it
        name: String,
        /// What it may do
        #[arg(long, required = true, value_name = "ACTION,...", value_delimiter = ',', value_parser = create_action_parser())]
        actions: Vec<Permission>,
        /// The sites that it may command [default: all]
        #[arg(long = "site", value_name = "NAME,...", value_delimiter = ',')]
        sites: Vec<String>,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Remove a key from the configuration file
    Revoke {
        /// As in `key list`
        name: String,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Print the keys of the configuration file
    List(CommonArguments),
}

#[derive(Args)]
pub struct CommonArguments {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    configuration: ConfigurationArguments,
}

fn create_action_parser() -> impl TypedValueParser<Value = Permission> {
    let find_action = |name: String| Permission::ALL.into_iter().find(|action| action.get_name() == name);
    PossibleValuesParser::new(Permission::ALL.map(Permission::get_name))
        .map(move |name| find_action(name).expect("the name is a possible value"))
}

fn print_operators(operators: &[Operator], is_json: bool) {
    if is_json {
        let create_entry = |Operator { name, public_key, sites, actions }: &Operator| json!({ "name": name, "public_key": format_public_key(public_key), "sites": sites, "actions": actions });
        return print_line(&json!({ "keys": Vec::from_iter(operators.iter().map(create_entry)) }).to_string());
    }
    let create_row = |Operator { name, sites, actions, .. }: &Operator| {
        let actions = Vec::from_iter(actions.iter().map(|action| action.get_name())).join(",");
        vec![name.clone(), sites.as_ref().map_or("all".into(), |sites| sites.join(",")), actions]
    };
    print_table(&["KEY", "SITES", "ACTIONS"], operators.iter().map(create_row));
}

pub fn run_command(command: KeyCommand, registry: &Registry) -> Result<ExitCode> {
    let (KeyCommand::Add { common, .. } | KeyCommand::Revoke { common, .. } | KeyCommand::List(common)) = &command;
    let configuration = &read_operator_configuration(&common.configuration.path, registry)?;
    let print_result =
        |text: String, json: serde_json::Value| print_line(&if common.json { json.to_string() } else { text });
    match &command {
        KeyCommand::Add { name, actions, sites, .. } => {
            let path = add_operator(configuration, name, sites, actions)?;
            let text =
                format!("Wrote {}, for --key-file. The replicas accept it after `quorumloop apply`.", path.display());
            print_result(text, json!({ "name": name, "key_file": path.to_string_lossy() }));
        }
        KeyCommand::Revoke { name, .. } => {
            remove_operator(configuration, name)?;
            let text = format!(
                "Removed {name} from the file. It stays valid until `quorumloop apply`, which also removes its pending commands \
                 and its schedules."
            );
            print_result(text, json!({ "name": name }));
        }
        KeyCommand::List(_) => print_operators(configuration.operators.get_operators(), common.json),
    }
    Ok(ExitCode::SUCCESS)
}
