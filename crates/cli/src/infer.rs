//! `baton infer`, and the inference by which `baton load` makes a table that does not exist.

use crate::{
    client::{Client, Connection},
    load::input::{self, Reading},
    machine,
    sql::items,
    supervisor, table, terminal,
};
use anyhow::{Context, anyhow};
use baton_import::{
    infer::{Hints, Profile, Proposal, propose, table_name},
    input::{Input, NullMarkers},
};
use baton_types::{RecordFormat, TableSpec};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde_json::{Value, json};
use std::{path::PathBuf, time::Duration};

#[derive(clap::Args)]
pub struct Args {
    /// Files or folders of Parquet, JSON or CSV, here or at s3://, gs:// or az://. Or one file with the spec of Druid's Kafka supervisor
    #[arg(value_name = "FILE", required_unless_present = "kafka", conflicts_with = "kafka")]
    files: Vec<PathBuf>,
    /// The table's name [default: that of the first file, or of the topic]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    reading: Reading,
    #[command(flatten)]
    hints: Hints,
    #[command(flatten)]
    topic: Topic,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
#[command(next_help_heading = "From a topic, whose latest records a broker of the cluster reads")]
struct Topic {
    #[arg(long, value_name = "HOST:PORT", requires = "topic")]
    kafka: Option<String>,
    #[arg(long, value_name = "NAME", requires = "kafka")]
    topic: Option<String>,
    /// The records are Avro; give --registry or --schema-file
    #[arg(long, requires = "kafka", conflicts_with = "protobuf")]
    avro: bool,
    /// The records are Protobuf; give --registry or --schema-file
    #[arg(long, requires = "kafka")]
    protobuf: bool,
    #[arg(long, value_name = "URL", requires = "kafka")]
    registry: Option<String>,
    #[arg(long, value_name = "FILE", requires = "kafka")]
    schema_file: Option<PathBuf>,
    /// Which of a Protobuf schema's messages a record is [default: the first]
    #[arg(long, value_name = "NAME", requires = "schema_file")]
    message: Option<String>,
    /// A JSON object with the table's own `source.credentials`. They are printed as part of the table file
    #[arg(long, value_name = "FILE", requires = "kafka")]
    credentials_file: Option<PathBuf>,
}

impl Topic {
    /// The `source` of a table file.
    fn source(self) -> anyhow::Result<Value> {
        let Self { kafka, topic, avro, protobuf, registry, schema_file, message, credentials_file } = self;
        let format = match (avro, protobuf) {
            (true, _) => RecordFormat::Avro,
            (_, true) => RecordFormat::Protobuf,
            _ => RecordFormat::Json,
        };
        let mut source = baton_types::Source { kafka, topic, format, registry, message, ..Default::default() };
        if let Some(path) = schema_file {
            let text =
                baton_decode::read_schema_file(&std::path::absolute(path)?, format).map_err(|why| anyhow!(why))?;
            (source.schema, source.imports) = (Some(text.main), text.imports);
        }
        let mut source = json!(source);
        if let Some(path) = credentials_file {
            let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
            source["credentials"] = read().with_context(|| path.display().to_string())?;
        }
        Ok(source)
    }
}

pub async fn run(Args { files, name, reading, hints, topic, connection }: Args) -> anyhow::Result<()> {
    let mut table = if files.is_empty() {
        from_topic(&Client::new(&connection)?, topic, &hints).await?
    } else if let [file] = &files[..]
        && let Some(spec) = supervisor::read(file)
    {
        let (table, notes) = supervisor::convert(spec).await.with_context(|| file.display().to_string())?;
        notes.iter().for_each(|it| note(it));
        table
    } else {
        let listing = input::find_all(&files).await?;
        listing.require_files()?;
        let folder = listing.snapshots.first().and_then(|it| it.metadata_file.rsplit('/').nth(2));
        let (inputs, mut nulls) = (input::open_all(listing.files, &reading).await?, reading.null_markers());
        let table =
            from_files(&table_name(folder.unwrap_or(&inputs[0].name), true), &inputs, &nulls, &hints).await?.table;
        let spec: TableSpec = serde_json::from_value(table.clone())?;
        tokio::task::spawn_blocking(move || nulls.learn(&inputs, &spec)).await??.iter().for_each(|it| note(it));
        table
    };
    if let Some(name) = name {
        table["name"] = name.into();
    }
    table::print_file(&table);
    Ok(())
}

pub fn note(text: &str) {
    terminal::note(&format!("note: {}", terminal::cell(&text.into())));
}

async fn from_topic(client: &Client, topic: Topic, hints: &Hints) -> anyhow::Result<Value> {
    let source = topic.source()?;
    let mut reply = client.post(&["infer"], &json!({"source": source, "hints": hints})).await?;
    // No reply shows credentials, but the table needs them.
    if let Some(credentials) = source.get("credentials") {
        reply["table"]["source"]["credentials"] = credentials.clone();
    }
    items(&reply["notes"]).filter_map(Value::as_str).for_each(note);
    for it in items(&reply["tried"]["reasons"]) {
        let (some, all, reason) = (&it["records"], &reply["tried"]["records"], terminal::cell(&it["reason"]));
        note(&format!("{some} of the topic's latest {all} records would be rejected: {reason}"));
    }
    Ok(reply["table"].take())
}

/// Infers a table from files, and prints the proposal's notes. Text files are read in full, so that a value far down
/// cannot fail the load.
pub async fn from_files(name: &str, inputs: &[Input], nulls: &NullMarkers, hints: &Hints) -> anyhow::Result<Proposal> {
    let spinner = ProgressBar::new_spinner().with_message("inferring the table");
    spinner.enable_steady_tick(Duration::from_millis(200));
    let parts = inputs.iter().flat_map(|input| input.ranges().into_iter().map(move |range| (input, range)));
    let read = |(input, range): (&Input, _)| {
        let (input, nulls, mut profile) = (input.clone(), nulls.clone(), Profile::default());
        input::blocking(move || input.add_to(&mut profile, range, &nulls).context(input.name).map(|()| profile))
    };
    let merge = async |mut all: Profile, later| {
        all.merge(&later);
        Ok(all)
    };
    let profile = stream::iter(parts).map(read).buffered(machine::cores()).try_fold(Profile::default(), merge).await;
    spinner.finish_and_clear();
    let proposal = propose(name, &profile?, Value::Null, hints).map_err(|error| match error.is_about_time() {
        true => anyhow!("{error}\nthe flags are --time-column, --time-format and --fixed-time"),
        false => error.into(),
    })?;
    proposal.notes.iter().for_each(|it| note(it));
    Ok(proposal)
}
