//! Describes an actuator node as an IED, in SCL of edition 2.1, for the tool that configures the equipment's subscriptions.

use crate::configuration::find_bus;
use crate::setpoint_message::{CONTROL_BLOCK_NAME, DATA_SET_NAME, HEADER_OBJECTS, SetpointStream};
use anyhow::{Context, Result};
use maud::{Markup, PreEscaped, html};
use quorumloop_configuration::Configuration;

const ACCESS_POINT_NAME: &str = "P1";

/// A data object of `GGIO1`.
struct DataObject {
    name: String,
    description: String,
    /// Also the id of its type, after `quorumloop_`.
    class: &'static str,
}

impl DataObject {
    /// Returns the path of its value, and the functional constraint.
    fn get_attribute(&self) -> (&str, &str) {
        if self.class == "MV" { ("mag.f", "MX") } else { ("stVal", "ST") }
    }
}

fn list_objects(configuration: &Configuration) -> Vec<DataObject> {
    let header = HEADER_OBJECTS.iter().map(|&(name, description)| DataObject {
        name: name.into(),
        description: description.into(),
        class: if name.starts_with("Ind") { "SPS" } else { "INS" },
    });
    let setpoints = (1..).zip(&configuration.cluster.program.get_description().setpoints).map(|(number, setpoint)| {
        let unit = if setpoint.unit.is_empty() { String::new() } else { format!(" ({})", setpoint.unit) };
        let description = format!("{}{unit}", setpoint.name).replace(char::is_control, " ");
        DataObject { name: format!("AnIn{number}"), description, class: "MV" }
    });
    header.chain(setpoints).collect()
}

fn render_address(stream: &SetpointStream, period_ms: u64) -> Markup {
    html! {
        GSE ldInst=(stream.device_instance) cbName=(CONTROL_BLOCK_NAME) {
            Address {
                P type="MAC-Address" { (stream.destination) }
                P type="APPID" { (format!("{:04X}", stream.app_id)) }
                P type="VLAN-ID" { (format!("{:03X}", stream.vlan.id)) }
                P type="VLAN-PRIORITY" { (stream.vlan.priority) }
            }
            MinTime unit="s" multiplier="m" { (period_ms) }
            MaxTime unit="s" multiplier="m" { (2 * period_ms) }
        }
    }
}

fn render_device(stream: &SetpointStream, loop_name: &str, objects: &[DataObject]) -> Markup {
    html! {
        LDevice inst=(stream.device_instance) desc=(loop_name) {
            LN0 lnClass="LLN0" inst="" lnType="quorumloop_LLN0" {
                DataSet name=(DATA_SET_NAME) {
                    @for object in objects {
                        @let (attribute, constraint) = object.get_attribute();
                        @for attribute in [attribute, "q"] {
                            FCDA ldInst=(stream.device_instance) lnClass="GGIO" lnInst="1" doName=(object.name)
                                daName=(attribute) fc=(constraint) {}
                        }
                    }
                }
                GSEControl name=(CONTROL_BLOCK_NAME) type="GOOSE" datSet=(DATA_SET_NAME) confRev=(stream.conf_rev)
                    appID=(stream.format_control_block()) {}
            }
            LN lnClass="LPHD" inst="1" lnType="quorumloop_LPHD" {}
            LN lnClass="GGIO" inst="1" lnType=(format!("quorumloop_GGIO_{}", stream.conf_rev)) {
                @for object in objects { DOI name=(object.name) desc=(object.description) {} }
            }
        }
    }
}

fn render_types(conf_rev: u32, objects: &[DataObject]) -> Markup {
    let render_stamps = |constraint| {
        html! {
            DA name="q" bType="Quality" fc=(constraint) qchg="true" {}
            DA name="t" bType="Timestamp" fc=(constraint) {}
        }
    };
    let enumerations: [(&str, &[&str]); 2] = [
        ("BehaviourModeKind", &["on", "blocked", "test", "test/blocked", "off"]),
        ("HealthKind", &["Ok", "Warning", "Alarm"]),
    ];
    html! {
        LNodeType id="quorumloop_LLN0" lnClass="LLN0" {
            DO name="NamPlt" type="quorumloop_LPL" {}
            DO name="Beh" type="quorumloop_ENS_BehaviourModeKind" {}
            DO name="Health" type="quorumloop_ENS_HealthKind" {}
            DO name="Mod" type="quorumloop_ENC" {}
        }
        LNodeType id="quorumloop_LPHD" lnClass="LPHD" {
            DO name="PhyNam" type="quorumloop_DPL" {}
            DO name="PhyHealth" type="quorumloop_ENS_HealthKind" {}
            DO name="Proxy" type="quorumloop_SPS" {}
        }
        LNodeType id=(format!("quorumloop_GGIO_{conf_rev}")) lnClass="GGIO" {
            DO name="Beh" type="quorumloop_ENS_BehaviourModeKind" {}
            @for object in objects { DO name=(object.name) type={ "quorumloop_" (object.class) } {} }
        }
        DOType id="quorumloop_LPL" cdc="LPL" {
            @for name in ["vendor", "swRev", "configRev"] { DA name=(name) bType="VisString255" fc="DC" {} }
            DA name="ldNs" bType="VisString255" fc="EX" { Val { "IEC 61850-7-4:2007B" } }
        }
        DOType id="quorumloop_DPL" cdc="DPL" { DA name="vendor" bType="VisString255" fc="DC" { Val { "quorumloop" } } }
        @for (name, _) in enumerations {
            DOType id={ "quorumloop_ENS_" (name) } cdc="ENS" {
                DA name="stVal" bType="Enum" type=(name) fc="ST" dchg="true" {}
                (render_stamps("ST"))
            }
        }
        DOType id="quorumloop_ENC" cdc="ENC" {
            DA name="stVal" bType="Enum" type="BehaviourModeKind" fc="ST" dchg="true" {}
            (render_stamps("ST"))
            DA name="ctlModel" bType="Enum" type="CtlModelKind" fc="CF" dchg="true" { Val { "status-only" } }
        }
        @for (class, basic_type) in [("SPS", "BOOLEAN"), ("INS", "INT32")] {
            DOType id={ "quorumloop_" (class) } cdc=(class) {
                DA name="stVal" bType=(basic_type) fc="ST" dchg="true" {}
                (render_stamps("ST"))
            }
        }
        DOType id="quorumloop_MV" cdc="MV" {
            DA name="mag" bType="Struct" type="quorumloop_AnalogueValue" fc="MX" dchg="true" {}
            (render_stamps("MX"))
        }
        DAType id="quorumloop_AnalogueValue" { BDA name="f" bType="FLOAT32" {} }
        @for (name, values) in enumerations {
            EnumType id=(name) { @for (ordinal, value) in (1..).zip(values) { EnumVal ord=(ordinal) { (value) } } }
        }
        EnumType id="CtlModelKind" { EnumVal ord="0" { "status-only" } }
    }
}

/// Returns the CID file of the actuator node `node_name`.
pub fn format_scl(configuration: &Configuration, node_name: &str) -> Result<String> {
    let node = configuration.get_node_by_name(node_name)?;
    let bus = find_bus(configuration, node)?;
    let (site, streams) = bus
        .as_ref()
        .and_then(|bus| Some((&bus.site, bus.find_outputs(node)?)))
        .with_context(|| format!("{node_name} is no actuator node of a site with [site.iec61850.output]"))?;
    let (SetpointStream { ied_name, conf_rev, .. }, objects) = (&streams[0], list_objects(configuration));
    let period_ms = (configuration.cluster.settings.timing.period_ns as u64).div_ceil(1_000_000);
    let document = html! {
        (PreEscaped(r#"<?xml version="1.0" encoding="UTF-8"?>"#))
        SCL xmlns="http://www.iec.ch/61850/2003/SCL" version="2007" revision="B" release="4" {
            Header id=(ied_name) toolID="quorumloop" nameStructure="IEDName" {}
            Communication {
                SubNetwork name="ProcessBus" type="8-MMS" {
                    ConnectedAP iedName=(ied_name) apName=(ACCESS_POINT_NAME) {
                        @for stream in streams { (render_address(stream, period_ms)) }
                    }
                }
            }
            IED name=(ied_name) manufacturer="quorumloop" type="actuator" configVersion=(conf_rev)
                originalSclVersion="2007" originalSclRevision="B" originalSclRelease="4" {
                Services nameLength="64" {
                    GSESettings cbName="Fix" datSet="Fix" appID="Fix" {}
                    GOOSE max=(streams.len()) {}
                }
                AccessPoint name=(ACCESS_POINT_NAME) {
                    Server {
                        Authentication {}
                        @for (stream, loop_name) in streams.iter().zip(&site.loop_names) {
                            (render_device(stream, loop_name, &objects))
                        }
                    }
                }
            }
            DataTypeTemplates { (render_types(*conf_rev, &objects)) }
        }
    };
    Ok(break_lines(&document.into_string()))
}

/// Gives each element of `document` a line. Its text is escaped, so each `<` starts a tag.
fn break_lines(document: &str) -> String {
    let (mut text, mut depth, mut has_children) = (String::new(), 0, false);
    for tag in document.split('<').skip(1) {
        let is_end = tag.starts_with('/');
        depth -= usize::from(is_end);
        if !text.is_empty() && (!is_end || has_children) {
            text += &format!("\n{}", "  ".repeat(depth));
        }
        text += &format!("<{tag}");
        (depth, has_children) = (depth + usize::from(!is_end && !tag.starts_with('?')), is_end);
    }
    text + "\n"
}
