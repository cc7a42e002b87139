//! `baton upgrade`: the one step of an upgrade that is more than restarting nodes. See docs/guides/upgrading.md.

use crate::{
    client::{Client, Connection},
    terminal,
};
use reqwest::Method;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Allows the new release's formats and features, once every node runs it; after this no node can go back
    Finish(Connection),
}

pub async fn run(Command::Finish(connection): Command) -> anyhow::Result<()> {
    let client = Client::new(&connection)?;
    client.change(client.request(Method::POST, &["upgrade", "finish"])).await?;
    terminal::report("The upgrade is finished.\n");
    Ok(())
}
