//! `baton bench`: the load generator and answer checker.

pub mod generate;

/// Generates events and queries, and checks the answers.
#[derive(clap::Args, Debug)]
pub struct Args {}

pub async fn run(_args: Args) -> anyhow::Result<()> {
    println!("{}", serde_json::to_string_pretty(&generate::table())?);
    Ok(())
}
