//! Reads the TOML files that people write: scenarios and configurations.

use serde::de::DeserializeOwned;
use std::fmt::Display;
use std::io;
use std::ops::RangeInclusive;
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
        let line = text.lines().nth(line_index).unwrap_or("");
        let excerpt: String = line.trim().chars().take(EXCERPT_LENGTH).collect();
        // The excerpt cannot show it, and text that was copied from a web page often has one.
        let hint = line.chars().find(|character| character.is_whitespace() && !character.is_ascii()).map(|space| {
            format!("; the line contains U+{:04X}, which TOML does not accept as a space", u32::from(space))
        });
        let excerpt = excerpt.replace(char::is_control, " ");
        format!("line {} ({excerpt}): {message}{}", line_index + 1, hint.unwrap_or_default())
    })
}

/// Fails with an error that names `key`, its value and the range.
pub fn check_range<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> anyhow::Result<()> {
    anyhow::ensure!(range.contains(&value), "{key} is {value}, expected {} to {}", range.start(), range.end());
    Ok(())
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_error_names_a_no_break_space() {
        let message = super::parse_toml::<toml::Table>("seed = 1\nloop_count =\u{a0}2\n").unwrap_err();
        assert!(message.starts_with("line 2") && message.contains("U+00A0"), "{message}");
    }
}
