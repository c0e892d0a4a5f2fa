//! The progress bar of long commands.

use indicatif::{ProgressBar, ProgressStyle};

/// It is drawn on standard error, and only on a terminal. `template` follows the bar.
pub fn create_progress_bar(step_count: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{{bar:40}} {template}")).expect("the template is valid");
    ProgressBar::new(step_count).with_style(style)
}
