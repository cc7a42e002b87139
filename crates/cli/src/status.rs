//! `baton status`: `/v1/status` for people.

use crate::{
    client::{Client, Connection},
    sql::items,
    terminal,
};
use indicatif::{HumanBytes, HumanCount};
use serde_json::Value;

#[derive(clap::Args)]
pub struct Args {
    /// Print the reply of /v1/status
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let status = Client::new(&args.connection)?.get(&["status"]).await?;
    terminal::print(&if args.json { format!("{status:#}\n") } else { describe(&status) });
    Ok(())
}

fn describe(status: &Value) -> String {
    let work = if status["settled"] == true { "settled" } else { "work is due or running" };
    let (version, leader, epoch) = (&status["version"], terminal::cell(&status["leader"]), &status["epoch"]);
    let mut text = format!("Catalog version {version}; {leader} leads in epoch {epoch}; {work}.\n");
    text += &format!("Time zones go by the rules of {}.\n", terminal::cell(&status["time_zone_rules"]));
    for problem in problems(status) {
        text += &format!("Problem: {problem}\n");
    }
    for table in items(&status["tables"]).filter(|table| table["rejecting"] == true) {
        let [name, last] = ["name", "last_rejected"].map(|field| terminal::cell(&table[field]));
        let events = terminal::count(table["rejected"].as_u64().unwrap_or(0), "event");
        text += &format!("Warning: table {name} is rejecting events: {events} so far, the last at {last}.\n");
    }
    if status["upgrading"] == true {
        text += "An upgrade is under way. When every node runs the new release, run `baton upgrade finish`.\n";
    }
    text += &section("Nodes", items(&status["nodes"]), "name role state release address zone segments bytes problem");
    let columns =
        "name segments rows bytes lag rejected filtered too_old duplicates under_replicated jobs_due loads problem";
    text += &section("Tables", items(&status["tables"]), columns);
    if items(&status["tables"]).any(|table| table["rejected"] != 0) {
        text += "To see why events were rejected: baton sql \"SELECT * FROM sys.rejected\"\n";
    }
    for table in items(&status["tables"]).filter(|table| table["replayable"].as_u64() > Some(0)) {
        let (name, kept) = (terminal::cell(&table["name"]), terminal::cell(&table["replayable"]));
        text += &format!(
            "Once its table file is mended, `baton table replay {name}` reads its {kept} kept events again.\n"
        );
    }
    for table in items(&status["tables"]) {
        let fields = table["unread_fields"].as_object().into_iter().flatten();
        let fields = Vec::from_iter(
            fields.map(|(name, count)| format!("{name:?} ({})", HumanCount(count.as_u64().unwrap_or(0)))),
        );
        if !fields.is_empty() {
            text += &format!(
                "No column of {} takes these fields of its events: {}.\n",
                terminal::cell(&table["name"]),
                fields.join(", ")
            );
        }
    }
    if items(&status["tables"]).any(|table| table["too_old"] != 0) {
        text += "Events that are too_old were older than their table's retention, as times in epoch seconds are.\n";
    }
    text += &section(
        "Expiry",
        items(&status["tables"]).filter(|it| !it["expired_before"].is_null()),
        "name expired_before deleted_before",
    );
    text += &section(
        "Roll-up",
        items(&status["tables"]).filter(|it| !it["closed_before"].is_null()),
        "name closed_before rolled_up_before",
    );
    for table in items(&status["tables"]) {
        let name = terminal::cell(&table["name"]);
        let columns =
            "partition state leader follower offsets/cut offsets/sealed offsets/saved lag unverified_at reason";
        text += &section(&format!("Partitions of {name}"), items(&table["partitions"]), columns);
        if items(&table["partitions"]).any(|partition| !partition["unverified_at"].is_null()) {
            text += "At unverified_at, Kafka had a new leader epoch and had deleted all that was read before. That is usual in \
                     an idle topic. Had the election been unclean, events missed by it could not be detected.\n";
        }
        let title = format!("Replacements and deletions in {name} that overshadow stored rows");
        text += &section(&title, items(&table["masks"]), "version at cause interval restorable");
    }
    let notable = items(&status["jobs"]).filter(|job| job["ended"].is_null() || !job["error"].is_null());
    text + &section("Running and failed jobs", notable, "table kind interval node rows started error")
}

/// The problems of the cluster, of its tables and their partitions, and of its nodes.
fn problems(status: &Value) -> Vec<String> {
    let mut problems: Vec<_> = items(&status["problems"]).map(terminal::cell).collect();
    for (kind, list) in [("table", "tables"), ("node", "nodes")] {
        for it in items(&status[list]) {
            let name = terminal::cell(&it["name"]);
            problems.extend(
                it["problem"].is_string().then(|| format!("{kind} {name}: {}", terminal::cell(&it["problem"]))),
            );
            let mut stopped = items(&it["partitions"]).filter(|partition| partition["state"] == "stopped");
            if let Some(first) = stopped.next() {
                let (all, reason) =
                    (terminal::count(1 + stopped.count() as u64, "partition"), terminal::cell(&first["reason"]));
                problems.push(format!("{kind} {name}: {all} stopped, such as {}: {reason}", first["partition"]));
            }
        }
    }
    problems
}

/// Formats `records` as a table of the space-separated `fields`, omitting the columns that are empty throughout.
fn section<'a>(title: &str, records: impl Iterator<Item = &'a Value>, fields: &str) -> String {
    let records: Vec<_> = records.collect();
    let cell = |record: &Value, field: &str| match record.pointer(&format!("/{field}")).unwrap_or(&Value::Null) {
        Value::Null if field == "lag" => "unknown".into(),
        Value::Null => String::new(),
        Value::Number(bytes) if field == "bytes" => HumanBytes(bytes.as_u64().unwrap_or(0)).to_string(),
        Value::Number(number) if field != "version" => HumanCount(number.as_u64().unwrap_or(0)).to_string(),
        other => terminal::cell(other),
    };
    let fields: Vec<_> = fields.split(' ').filter(|it| records.iter().any(|row| !cell(row, it).is_empty())).collect();
    if fields.is_empty() {
        return String::new();
    }
    let header: Vec<_> = fields.iter().filter_map(|field| field.rsplit('/').next()).collect();
    let rows: Vec<_> = records.iter().map(|record| fields.iter().map(|field| cell(record, field)).collect()).collect();
    format!("\n{title}\n{}", terminal::table(&header, &rows))
}
