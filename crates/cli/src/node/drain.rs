//! The commands `baton node drain`, `undrain` and `forget`, which take a node out of a running cluster or put it back.

use crate::{
    client::{Client, Connection},
    sql::items,
    terminal,
};
use anyhow::{Context, bail};
use baton_types::Span;
use reqwest::Method;
use std::time::{Duration, Instant};

#[derive(clap::Args)]
pub struct Target {
    /// As `baton status` shows it
    node: String,
    /// For `drain`: how long to wait for it to end; 0s does not wait
    #[arg(long, value_name = "DURATION", default_value = "1h")]
    wait: Span,
    #[command(flatten)]
    connection: Connection,
}

impl Target {
    async fn send(&self, method: Method, path: &[&str], outcome: &str) -> anyhow::Result<Client> {
        let client = Client::new(&self.connection)?;
        client.change(client.request(method, &[&["nodes", &self.node], path].concat())).await?;
        terminal::report(&format!("{} {outcome}\n", self.node));
        Ok(client)
    }

    pub async fn drain(self) -> anyhow::Result<()> {
        let (client, started) = (self.send(Method::POST, &["drain"], "is draining").await?, Instant::now());
        if self.wait.0 == 0 {
            return Ok(());
        }
        loop {
            let status =
                client.send_with_retries(Duration::from_secs(60), || client.request(Method::GET, &["status"])).await?;
            let node = items(&status["nodes"]).find(|node| node["name"] == *self.node).context("it was forgotten")?;
            if node["state"] == "drained" {
                let outcome = match node["problem"].as_str().filter(|_| node["role"] == "server") {
                    Some(problem) => format!("has no work left, but {problem}"),
                    None => "holds nothing, and can be stopped".into(),
                };
                terminal::report(&format!("{} {outcome}\n", self.node));
                return Ok(());
            }
            if node["state"] == "up" {
                bail!("it takes work again, since someone has run `baton node undrain`");
            }
            if started.elapsed() >= self.wait.duration() {
                let (state, segments) = (terminal::cell(&node["state"]), &node["segments"]);
                bail!("it is still {state}, with {segments} segments; check that other nodes can take its work");
            }
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }

    pub async fn undrain(self) -> anyhow::Result<()> {
        self.send(Method::DELETE, &["drain"], "takes work again").await.map(drop)
    }

    pub async fn forget(self) -> anyhow::Result<()> {
        self.send(Method::DELETE, &[], "is forgotten").await.map(drop)
    }
}
