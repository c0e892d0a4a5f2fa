//! The cache returns only what this user has stored under the same key.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use quorumloop_sandbox::Cache;

fn get_value(directory: &Path, key: &str, new_value: &str) -> String {
    String::from_utf8(Cache::new(directory.into()).get_value(key, || Ok::<_, ()>(new_value.into())).unwrap()).unwrap()
}

fn list_entries(directory: &Path) -> Vec<PathBuf> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn a_damaged_renamed_or_shared_entry_is_computed_again() {
    let (directory, other_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    get_value(other_directory.path(), "other key", "other");
    let edits: [&dyn Fn(&Path); 4] = [
        &|path| fs::write(path, [&fs::read(path).unwrap()[..32], b"fIrst"].concat()).unwrap(),
        &|path| fs::write(path, b"").unwrap(),
        &|path| _ = fs::copy(&list_entries(other_directory.path())[0], path).unwrap(),
        &|path| fs::set_permissions(path, fs::Permissions::from_mode(0o620)).unwrap(),
    ];
    for edit in edits {
        assert_eq!(["first", "second"].map(|value| get_value(directory.path(), "key", value)), ["first"; 2]);
        let [path] = list_entries(directory.path()).try_into().unwrap();
        edit(&path);
        assert_eq!(["third", "fourth"].map(|value| get_value(directory.path(), "key", value)), ["third"; 2]);
        fs::remove_file(path).unwrap();
    }
}

#[test]
fn the_cache_is_bounded_and_needs_no_writable_directory() {
    let directory = tempfile::tempdir().unwrap();
    (0..300).for_each(|index| _ = get_value(directory.path(), &index.to_string(), "value"));
    let entries = list_entries(directory.path());
    assert_eq!(entries.len(), 256);
    assert_eq!(get_value(&entries[0].join("below a file"), "key", "computed"), "computed");
}
