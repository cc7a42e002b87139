//! Text for people: aligned tables, round numbers, and questions.

use anyhow::{bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::Value;
use std::io::{self, IsTerminal, Write};
use unicode_width::UnicodeWidthStr;

/// Writes to standard output, and ends the program if that fails.
pub fn print(text: &str) {
    exit_unless_written(write(text));
}

pub fn write(text: &str) -> io::Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(text.as_bytes()).and_then(|()| output.flush())
}

/// A reader that has left, such as `head`, ends the program quietly, as SIGPIPE would. Any other error is a failure.
pub fn exit_unless_written(written: io::Result<()>) {
    let Err(error) = written else { return };
    if error.kind() == io::ErrorKind::BrokenPipe {
        std::process::exit(141);
    }
    note(&format!("error: the output is incomplete: {error}"));
    std::process::exit(1);
}

/// Tells of a change that has been made. It must not look as if it had failed, so standard error is the fallback.
pub fn report(text: &str) {
    if write(text).is_err() {
        _ = io::stderr().write_all(text.as_bytes());
    }
}

/// Writes a line to standard error. If that fails, the exit status must still tell what the command has done.
pub fn note(line: &str) {
    _ = writeln!(io::stderr(), "{line}");
}

/// Formats a value as one cell of a table, with control characters escaped.
pub fn cell(value: &Value) -> String {
    let visible = |c: char| if c.is_control() { c.escape_default().to_string() } else { c.to_string() };
    match value {
        Value::String(text) => text.chars().map(visible).collect(),
        Value::Null => "NULL".into(),
        other => other.to_string(),
    }
}

/// Formats an aligned table. Columns of numbers are aligned to the right.
pub fn table(header: &[&str], rows: &[Vec<String>]) -> String {
    let is_number = |cell: &str| cell.trim_start_matches('-').starts_with(|c: char| c.is_ascii_digit());
    let measure = |(i, name): (usize, &&str)| {
        let cells = || rows.iter().map(move |row| row[i].as_str());
        let numbers = cells().all(|cell| cell == "NULL" || is_number(cell) && !cell.contains(':'));
        (cells().chain([*name]).map(str::width).max().unwrap_or(0), numbers)
    };
    let columns: Vec<_> = header.iter().enumerate().map(measure).collect();
    let line = |cells: Vec<&str>| {
        let pad = |(cell, &(width, right)): (&&str, &(usize, bool))| {
            let space = " ".repeat(width - cell.width());
            if right { space + cell } else { format!("{cell}{space}") }
        };
        cells.iter().zip(&columns).map(pad).collect::<Vec<_>>().join("  ").trim_end().to_owned() + "\n"
    };
    let rules: Vec<_> = columns.iter().map(|(width, _)| "-".repeat(*width)).collect();
    let body = [&rules].into_iter().chain(rows).map(|row| line(row.iter().map(String::as_str).collect()));
    [line(header.to_vec())].into_iter().chain(body).collect()
}

/// Formats a count with its noun, like `1,234 rows`.
pub fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", indicatif::HumanCount(number), if number == 1 { "" } else { "s" })
}

/// The steps of a [`progress_bar`].
const BAR_STEPS: f64 = 1e3;

/// Makes a progress bar for a long query. It is drawn only on a terminal, and cleared when it is dropped.
pub fn progress_bar() -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {percent}%  {msg}  {elapsed}").expect("a valid template");
    ProgressBar::new(BAR_STEPS as u64).with_style(style)
}

/// `report` has a `progress` between 0 and 1.
pub fn show_progress(bar: &ProgressBar, report: &Value) {
    bar.set_position((report["progress"].as_f64().unwrap_or(0.0) * BAR_STEPS) as u64);
}

/// Succeeds only if the user agrees, here or with `--yes`.
pub fn confirm(consequence: &str, yes: bool) -> anyhow::Result<()> {
    let shown = writeln!(io::stderr(), "{consequence}");
    if yes {
        return Ok(());
    }
    shown?;
    if !io::stdin().is_terminal() {
        bail!("nothing was changed: there is no terminal to ask on; add --yes to go ahead");
    }
    eprint!("Go ahead? [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()), "nothing was changed");
    Ok(())
}
