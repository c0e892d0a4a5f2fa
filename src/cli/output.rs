//! The option `--json`, with which a command prints one JSON object in place of its text.

use clap::Args;
use serde_json::Value;
use std::fmt::Display;
use std::io::{self, Write, stderr, stdout};

#[derive(Args, Clone, Copy)]
pub struct OutputArguments {
    /// Print one JSON object instead of text
    #[arg(long)]
    pub json: bool,
}

/// Takes what a command says before its result. With `--json`, those lines become the field `notes`, or after an error go to
/// standard error.
pub struct Output {
    notes: Option<Vec<u8>>,
}

impl OutputArguments {
    pub fn start_output(self) -> Output {
        Output { notes: self.json.then(Vec::new) }
    }
}

impl Output {
    /// Prints `text` or `object`. The exit status must stand even if the reader has closed the pipe, so that is no error.
    pub fn print_result(mut self, text: impl Display, mut object: Value) {
        let Some(notes) = self.notes.take() else {
            _ = Some(text.to_string()).filter(|text| !text.is_empty()).map(|text| writeln!(stdout(), "{text}"));
            return;
        };
        object["notes"] = String::from_utf8_lossy(&notes).lines().filter(|line| !line.is_empty()).collect();
        _ = writeln!(stdout(), "{object}");
    }
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.notes {
            Some(notes) => notes.extend(bytes),
            // A closed pipe must neither interrupt a change nor alter its exit status.
            None => _ = stdout().write_all(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        _ = stdout().flush();
        Ok(())
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        _ = stderr().write_all(&self.notes.take().unwrap_or_default());
    }
}
