//! Finds the configuration and the data of a COMTRADE record, in two files or in one.

use std::path::{Path, PathBuf};

pub struct Parts {
    pub configuration: Vec<u8>,
    pub data: Vec<u8>,
}

impl Parts {
    /// `bytes` is the content of `path`. Returns `None` if that is not a part of a record.
    pub fn find_files(path: &Path, bytes: &[u8]) -> Result<Option<Self>, String> {
        let read_file =
            |path: PathBuf| std::fs::read(&path).map_err(|error| format!("cannot read {}: {error}", path.display()));
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        if extension == "cff" {
            split_combined_file(bytes).map(Some)
        } else if extension == "cfg" {
            let data = read_file(find_sibling(path, "dat").unwrap_or_else(|| path.with_extension("dat")))?;
            Ok(Some(Self { configuration: bytes.to_vec(), data }))
        } else if let Some(sibling) = (extension == "dat").then(|| find_sibling(path, "cfg")).flatten() {
            Ok(Some(Self { configuration: read_file(sibling)?, data: bytes.to_vec() }))
        } else {
            Ok(None)
        }
    }
}

/// Ignores letter case, but prefers the same stem.
fn find_sibling(path: &Path, extension: &str) -> Option<PathBuf> {
    let get_lowercase_name = |path: &Path| Some(path.file_name()?.to_string_lossy().to_lowercase());
    let name = get_lowercase_name(&path.with_extension(extension));
    let entries = std::fs::read_dir(std::path::absolute(path).ok()?.parent()?).ok()?;
    let siblings = entries.flatten().map(|entry| entry.path()).filter(|sibling| get_lowercase_name(sibling) == name);
    siblings.min_by_key(|sibling| (sibling.file_stem() != path.file_stem(), sibling.clone()))
}

/// Each section starts with a line such as `--- file type: DAT BINARY: 512 ---`, and the data is the last.
fn split_combined_file(bytes: &[u8]) -> Result<Parts, String> {
    let (mut configuration, mut is_in_configuration, mut end_offset) = (Vec::new(), false, 0);
    for line in bytes.split_inclusive(|&byte| byte == b'\n') {
        end_offset += line.len();
        let text = String::from_utf8_lossy(line).to_lowercase().replace([' ', '\u{feff}'], "");
        match text.strip_prefix("---filetype:") {
            Some(kind) if kind.starts_with("dat") => {
                return Ok(Parts { configuration, data: bytes[end_offset..].to_vec() });
            }
            Some(kind) => is_in_configuration = kind.starts_with("cfg"),
            None if is_in_configuration => configuration.extend(line),
            None => {}
        }
    }
    Err("no line starts with \"--- file type: DAT\", expected a combined COMTRADE file".into())
}
