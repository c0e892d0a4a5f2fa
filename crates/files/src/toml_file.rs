//! Reads the TOML files that people write: scenarios and configurations.

use serde::de::DeserializeOwned;
use std::io;
use std::path::Path;

const EXCERPT_LENGTH: usize = 48;

/// Follows a byte order mark, and otherwise assumes UTF-8.
pub fn read_text(path: &Path) -> io::Result<String> {
    Ok(encoding_rs::UTF_8.decode(&std::fs::read(path)?).0.into())
}

/// An error is one line, which quotes the start of the offending line of `text`.
pub fn parse_toml<Table: DeserializeOwned>(text: &str) -> Result<Table, String> {
    toml::from_str(text).map_err(|error| {
        let message = error.message().trim_end().replace('\n', ", ");
        let Some(span) = error.span().filter(|span| span.end > 0) else { return message };
        let line_index = text.bytes().take(span.start).filter(|&byte| byte == b'\n').count();
        let excerpt: String = text.lines().nth(line_index).unwrap_or("").trim().chars().take(EXCERPT_LENGTH).collect();
        format!("line {} ({}): {message}", line_index + 1, excerpt.replace(char::is_control, " "))
    })
}
