//! Creating the table of labels, and replacing its rows while a stream lasts.

use crate::{
    client::{self, Answer, Client, Failure, Request},
    generate::labels,
    ledger::Ledger,
};
use baton_types::{Span, TableSpec};
use serde_json::json;
use std::{ffi::OsStr, io::BufWriter};
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use tokio_util::sync::CancellationToken;

/// The name of the table that has the labels for this table of events.
pub fn name(events: &str) -> String {
    format!("{events}_labels")
}

pub async fn create(client: &Client, ledger: &Ledger) -> anyhow::Result<()> {
    let columns =
        [("__time", "timestamp"), ("owner", "string"), ("item", "string"), ("label", "string"), ("revision", "long")];
    let spec = json!({
        "name": name(&ledger.table.name), "columns": columns.map(|(name, kind)| json!({"name": name, "type": kind})),
        "sort_by": ["owner", "item"], "replicas": ledger.table.replicas,
    });
    client.create_table(&TableSpec::from_json(&spec.to_string())?).await?;
    replace(client, ledger, 0).await
}

async fn replace(client: &Client, ledger: &Ledger, revision: u64) -> anyhow::Result<()> {
    let (file, advertisers) = (tempfile::NamedTempFile::with_suffix(".csv")?, ledger.history.market.advertisers);
    let to = BufWriter::new(file.reopen()?);
    tokio::task::spawn_blocking(move || labels::write(advertisers, revision, to)).await??;
    let table = name(&ledger.table.name);
    let words = ["load", &table, "--replace", "1970-01-01/1970-01-02"].map(OsStr::new);
    client.baton(words.into_iter().chain([file.path().as_os_str()])).await.map(drop)
}

/// The catalog's newest version, and the revision that the labels have in it.
pub async fn revision(client: &Client, events: &str) -> Result<(u64, u64), Failure> {
    let query = format!(r#"SELECT MAX(revision) FROM "{}" WHERE owner = 'adv-1'"#, name(events));
    let answer: Answer = client::parse(&client.sql(&Request { query, cache: true, ..Request::default() }).await?.body)?;
    let revision = answer.rows.iter().flatten().next().and_then(|it| it.as_u64());
    Ok((answer.version(), revision.ok_or_else(|| Failure::Other("the labels have no rows".to_owned()))?))
}

/// Loads one revision after another. A load that fails, as in a fault, is reported and left out.
pub async fn keep_changing(client: Client, ledger: Ledger, every: Span, ended: CancellationToken) {
    let mut ticks = interval_at(Instant::now() + every.duration(), every.duration());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while ended.run_until_cancelled(ticks.tick()).await.is_some() {
        let change = async { replace(&client, &ledger, revision(&client, &ledger.table.name).await?.1 + 1).await };
        if let Err(error) = change.await {
            println!("a change of the labels failed: {error:#}");
        }
    }
}
