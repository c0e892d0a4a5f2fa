use crate::fixture::{create_blueprint, create_registry, initialize_directory};
use quorumloop_configuration::operators::Permission;
use quorumloop_configuration::{Configuration, add_operator, remove_operator, replace_text};
use std::fs;

#[test]
fn concurrent_revocations_all_remain_in_the_file() {
    let (_directory, initial) = initialize_directory(&create_blueprint(4, 1, 1));
    let read_configuration = || Configuration::read_file(&initial.path, &create_registry()).unwrap();
    let names = ["alice", "bob", "carol", "dave"];
    for name in names {
        add_operator(&read_configuration(), name, &[], &[Permission::Trip]).unwrap();
    }
    let configuration = &read_configuration();
    std::thread::scope(|scope| {
        for name in names {
            scope.spawn(move || remove_operator(configuration, name).unwrap());
        }
    });
    assert_eq!(read_configuration().operators.get_operators().len(), 1);
}

#[test]
fn an_edit_keeps_the_sibling_files_and_refuses_an_outdated_text() {
    let (_directory, configuration) = initialize_directory(&create_blueprint(4, 1, 1));
    let draft_path = configuration.path.with_extension("new");
    fs::write(&draft_path, "draft").unwrap();
    add_operator(&configuration, "alice", &[], &[Permission::Trip]).unwrap();
    assert_eq!(fs::read_to_string(draft_path).unwrap(), "draft");
    let error = replace_text(&configuration.path, &configuration.text, "").unwrap_err();
    assert!(error.to_string().contains("edited meanwhile"), "{error}");
    assert!(fs::read_to_string(&configuration.path).unwrap().contains("alice"));
}
