//! Settings. Each is a flag, a `BATON_*` variable and a key in a file, in that order of precedence.
//!
//! The roles own their defaults. Here each setting gets its name, its notation and its help.

use crate::{
    machine::{self, Size},
    security::Security,
};
use anyhow::{Context, bail};
use baton_catalog::{Node, Role};
use baton_types::Span;
use clap::{ArgMatches, Args, Command, parser::ValueSource};
use std::{num::NonZero, path::PathBuf, time::Duration};

#[derive(Clone, Args)]
#[command(next_help_heading = "Settings of every node")]
pub struct Settings {
    /// A TOML file of settings, such as `checkpoint-interval = "500ms"`
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
    /// The cores that a node plans to use [default: all that it may run on; `up` shares them out]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZero<usize>>,
    /// The memory of each node. It lowers the defaults of the node's limits so that all fit together, if need be below the shares that are given here [default: the machine's, or under `up` a share of it]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<Size>,
    /// Which lines to log, such as `debug` or `info,baton_ingest=debug`
    #[arg(long, value_name = "FILTER", default_value = "info")]
    pub log_level: String,
    /// `text` or `json`
    #[arg(long, value_enum, default_value = "text")]
    pub log_format: LogFormat,
    // This shows where a query's time goes on each node. Neither gain nor cost was measured. It is off because it needs
    // a collector, which then holds the text of queries. Turn it on to look into slow queries, with a collector that is
    // guarded like the logs. See journal/sharing.md.
    /// An OpenTelemetry collector to send the spans of queries to, by OTLP over HTTP, such as `http://localhost:4318`
    #[arg(long, value_name = "URL")]
    pub otlp_endpoint: Option<reqwest::Url>,
    /// The share of queries that a broker traces, besides those whose `traceparent` header asks for it
    #[arg(long, value_name = "SHARE", default_value = "0.01")]
    pub traced_share: f64,
    /// What all scans on an ingester or server may use together; their dictionaries and partitioned groups take half as much again [default: 8GiB, or 30% of --memory]
    #[arg(long, value_name = "SIZE")]
    scan_memory: Option<Size>,
    /// What an ingester may fetch ahead from Kafka; partitions with a backlog take turns beyond it [default: 10% of --memory]
    #[arg(long, value_name = "SIZE")]
    kafka_memory: Option<Size>,
    /// What large group-bys and joins may keep on the disk of an ingester or server, once they fill its memory
    #[arg(long, value_name = "SIZE", default_value = "64GiB")]
    pub spill_disk: Size,
    /// What joins and windows may use together on a server; with 0 they share --job-memory [default: 25% of --memory, or 0 below 3GiB]
    #[arg(long, value_name = "SIZE")]
    pub operator_memory: Option<Size>,
    /// What one query may hold on a broker above its scans, with its result [default: 512MiB, or 10% of --memory]
    #[arg(long, value_name = "SIZE")]
    query_memory: Option<Size>,
    #[command(flatten)]
    pub security: Security,
    #[command(flatten)]
    pub ingester: Ingester,
    #[command(flatten)]
    pub server: Server,
    #[command(flatten)]
    pub coordinator: Coordinator,
    #[command(flatten)]
    pub broker: Broker,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

impl Settings {
    pub fn threads(&self) -> usize {
        self.threads.map_or_else(machine::cores, usize::from)
    }

    pub fn memory(&self) -> usize {
        self.memory.unwrap_or_else(machine::memory).0
    }

    /// The value of `--scan-memory` in bytes. Its default is a share of `memory`.
    pub fn scan_memory(&self, memory: usize) -> usize {
        self.scan_memory.map_or((8 << 30).min(memory / 10 * 3), |size| size.0)
    }

    /// The value of `--kafka-memory` in bytes. Its default is a share of `memory`.
    pub fn kafka_memory(&self, memory: usize) -> usize {
        self.kafka_memory.map_or(memory / 10, |size| size.0)
    }

    pub fn query_memory(&self) -> usize {
        self.query_memory.map_or(baton_sql::Limits::default().query_memory.min(self.memory() / 10), |size| size.0)
    }
}

/// Converts between a field of a role's `Config` and the type in which it is written on the command line.
trait Notation<T>: Copy {
    const NAME: &str;
    fn of(value: T) -> Self;
    fn value(self) -> T;
}

macro_rules! notations {
    ($($name:literal: $written:ty = $field:ty, $of:expr, $value:expr;)*) => {$(
        impl Notation<$field> for $written {
            const NAME: &str = $name;

            fn of(value: $field) -> Self {
                $of(value)
            }

            fn value(self) -> $field {
                $value(self)
            }
        }
    )*};
}

type Count = NonZero<u64>;

notations! {
    "DURATION": Span = Duration, |it: Duration| Span(it.as_millis() as i64), Span::duration;
    "SIZE": Size = usize, Size, |it: Size| it.0;
    "SIZE": Size = u64, |it| Size(it as usize), |it: Size| it.0 as u64;
    "N": Count = u64, |it| Count::new(it).expect("not zero"), Count::get;
    "N": Count = usize, |it| Count::new(it as u64).expect("not zero"), |it: Count| it.get() as usize;
    "N": usize = usize, usize::from, usize::from;
    "true|false": bool = bool, bool::from, bool::from;
}

/// Declares a role's settings as `flag: Notation = field`. The default of one with `in N` is at most N% of the memory.
/// A field after `=>` says whether the setting was given.
macro_rules! role_settings {
    ($name:ident, $heading:literal, $config:ty {
        $($help:literal $flag:ident: $notation:ty = $($field:ident).+ $(in $share:literal)? $(=> $($is_given:ident).+)?,)*
    }) => {
        #[derive(Clone, Args)]
        #[command(next_help_heading = $heading)]
        pub struct $name {$(
            #[arg(
                long,
                value_name = value_name::<$notation, _>(Self::defaults().$($field).+),
                help = format!(
                    concat!($help, " [default: {}", $(", or ", $share, "% of --memory",)? "]"),
                    <$notation>::of(Self::defaults().$($field).+),
                ),
            )]
            $flag: Option<$notation>,
        )*}

        impl $name {
            pub fn defaults() -> $config {
                let node = Node { name: String::new(), role: Role::$name, address: String::new(), zone: String::new() };
                <$config>::new(node, Vec::new())
            }

            pub fn apply(&self, mut config: $config, _memory: usize) -> $config {
                $(
                    let field = &mut config.$($field).+;
                    $(*field = (*field).min(Size(_memory / 100 * $share).value());)?
                    *field = self.$flag.map_or(*field, Notation::value);
                    $(config.$($is_given).+ = self.$flag.is_some();)?
                )*
                config
            }
        }
    };
}

fn value_name<N: Notation<T>, T>(_: T) -> &'static str {
    N::NAME
}

role_settings!(Ingester, "Ingesters", baton_ingest::Config {
    "How often events are saved, and so become visible" checkpoint_interval: Span = checkpoint_interval,
    "A checkpoint is made early at this much of events" checkpoint_bytes: Size = checkpoint_bytes in 1,
    "A seal is made when this many rows are due, or the oldest is a chunk old" seal_rows: Count = seal_rows,
    "How long rows stay in the tail before they are due; at most half a chunk" seal_lag: Span = seal_lag,
    "How many thin checkpoints of a partition are merged into one" merged_checkpoints: Count = merged_checkpoints,
    "Rows that are unsealed for this long leave the objects that they share with other tables" pack_lifetime: Span = pack_lifetime,
    "Seals that are encoded at once" seal_threads: Count = seal_threads,
    "How old a tail's small bundles are before they are merged" merge_after: Span = merge_after,
    "How long an ingester keeps rows after their handoff" linger: Span = linger,
    "How long the built-in log keeps events after their handoff" release_after: Span = release_after,
    "Between two checks of the tails' files in deep storage" tail_scrub_interval: Span = scrub_interval,
    "For all tails; ingestion slows when it is full" tail_memory: Size = memory_bytes in 30,
    "For fetching events, and for encoding checkpoints and seals; it also bounds the size of a seal" encode_memory: Size = work_bytes in 20,
});

role_settings!(Server, "Servers", baton_server::Config {
    "Files of over 8 KiB that stay mapped; keep it well below vm.max_map_count" open_files: Count = open_files,
    "A server that holds this much is given no more files; zero is 80% of its disk" disk_capacity: Size = capacity_bytes,
    "For extra copies of the files that queries read most, on the disk and in the page cache; 0MiB for none" extra_copies: Size = extra_copy_bytes in 50,
    "The cache of files and ranges read through from deep storage" read_through_memory: Size = read_through_bytes in 10,
    "The cache on disk of ranges read through from deep storage; a tenth of the disk at most" read_through_disk: Size = read_through_disk_bytes,
    "For the changes of tables with a key that have not been folded yet" key_memory: Size = key_bytes in 8,
    "For live shards, whose oldest rows are dropped to fit" live_memory: Size = live_bytes in 15,
    "For the partial results of whole files and live runs that are scanned again and again; 0MiB for none" file_cache_memory: Size = file_partial_bytes in 3,
    "The fewest rows of a file that a scan must read for its partial result to be kept" file_cache_rows: Count = file_partial_rows,
    "For the metadata of the files that stay open, and the bytes of small ones" open_file_memory: Size = open_file_bytes in 5,
    "For the files that are being fetched from deep storage, or checked there" fetch_memory: Size = fetch_bytes in 10,
    "For all compactions and summaries; a larger job runs in steps" job_memory: Size = job_bytes in 25,
    "How much of its disk is checked for damage each second" scrub_rate: Size = scrub_bytes_per_second,
    "How much of its files' originals in deep storage is checked each second" deep_scrub_rate: Size = deep_scrub_bytes_per_second,
    "The least time that the check takes for a file" scrub_pause: Span = scrub_pause,
});

role_settings!(Coordinator, "Coordinators", baton_coordinator::Config {
    "The least time between two commits" commit_interval: Span = commit_interval,
    "How long a server may be silent before its segments are copied elsewhere" repair_grace: Span = repair_grace,
    "How much repair may copy to one server each second" repair_node_rate: Size = pace.node_bytes_per_s,
    "How much repair may copy in all each second" repair_total_rate: Size = pace.total_bytes_per_s,
    "How long a server keeps a segment that was taken off it" release_delay: Span = release_delay,
    "How long unused files stay; keep it above the longest query and job" garbage_grace: Span = garbage_grace,
    "How long a replacement can be undone" rollback_window: Span = rollback_window,
    "How long expired rows can be brought back, and how long a closed day waits for its roll-up" expiry_undo: Span = expiry_undo,
    "The time in which every cold file is checked for damage once; less if there are few" cold_scrub_period: Span = cold_scrub_period,
    "A load that sends nothing for this long is abandoned" load_timeout: Span = load_timeout,
    "Commits between snapshots of the catalog" snapshot_every: Count = snapshot_every,
    "The most jobs at once on a server, which runs one for each four threads but at least two; 0 turns both off" job_slots: usize = job_slots,
    "The percentage of the servers' threads for giving existing data new summaries, copies and layouts" backfill_cpu_percent: usize = backfill.cpu_percent,
    "That share of so much time can be saved up and spent at once" backfill_burst: Span = backfill.burst,
    "Without it, files are rewritten only to purge deleted rows" compaction: bool = policy.compaction,
    "Compaction aims at files of up to this many rows, and up to five times as many where a large table is dense" file_rows: Count = policy.file.rows,
    "And of up to this size in memory; both are lowered to fit the least --job-memory of any server" file_bytes: Size = policy.file.bytes,
    "How many files of like size are merged at once" fan_in: Count = policy.fan_in,
    "Fewer rows than this are not summarised on their own" summary_rows: Count = policy.summary_rows,
    "A table with fewer rows has samples only if it asks for some" sample_rows: Count = policy.sample_rows,
    "How long live shards hold rows" live_retention: Span = live.retention,
    "The most rows a second for one live shard; a faster table gets more shards" live_shard_rate: Count = live.rows_per_second,
});

role_settings!(Broker, "Brokers", baton_broker::Config {
    "The cache of partial aggregates" cache_memory: Size = cache_bytes in 10,
    "For the partials of all running queries; one may have half" merge_memory: Size = merge_bytes in 25,
    "For the bodies of all appends and uploads; further ones wait unread" upload_memory: Size = upload_bytes in 15,
    "One query's groups on each server or ingester, in one table; larger group-bys are partitioned" node_memory: Size = node_bytes,
    "Further queries get 429" max_queries: Count = max_queries,
    "For how long a broker that cannot tell the catalog's head answers queries with allow_stale; on a cluster with users, never unless you set this" max_stale: Span = pin.max_stale => pin.allows_stale_rights,
    "How long a busy broker's queries may wait to share one look at the catalog's head" pin_linger: Span = pin.linger,
    "For a broker's sample of the scans that it was asked; reading the whole log takes up to four times this" query_log_memory: Size = tuning.log_bytes in 1,
    "How long a query, with its literals, may stay in the query log and in sys.queries" query_log_retention: Span = tuning.log_retention,
    "Between two saves of sys.usage, and of the slow and failed queries" usage_interval: Span = usage.interval,
    "For all rows of sys.usage, whose oldest minutes are added up to fit; slow and failed queries take an eighth as much" usage_memory: Size = usage.bytes in 2,
    "Between two saves of the query log, and two rounds of tuning" tuning_interval: Span = tuning.interval,
    "How long queries must go on before tuning builds anything for them; 0s makes it act on every query, for tests" tuning_patience: Span = tuning.settling_time,
    "What summaries, copies and indexes may take, in percent of a table's raw bytes" tuning_bytes_percent: usize = tuning.bytes_percent,
    "What samples may take, in percent of a table's raw bytes" tuning_sample_bytes_percent: usize = tuning.sample_bytes_percent,
    "What tuning's measurements and the upkeep of summaries may take, in percent of the servers' cores" tuning_cpu_percent: Count = tuning.cpu_percent,
    "Tables with fewer rows are not tuned" tuning_rows: Count = tuning.min_rows,
});

fn variable(flag: &str) -> String {
    format!("BATON_{}", flag.replace('-', "_").to_uppercase())
}

/// Gives each flag of a command, and of its subcommands, a `BATON_*` environment variable.
pub fn add_variables(command: Command) -> Command {
    command.mut_subcommands(add_variables).mut_args(|arg| match arg.get_long().map(variable) {
        Some(name) => arg.env(name).hide_env_values(true),
        None => arg,
    })
}

fn innermost(matches: &ArgMatches) -> &ArgMatches {
    matches.subcommand().map_or(matches, |(_, inner)| innermost(inner))
}

/// Parses the command line. A settings file's keys are applied by setting the environment variables that are not set
/// yet, so this must be called before any other thread starts.
pub fn parse(command: impl Fn() -> Command) -> anyhow::Result<ArgMatches> {
    let first = command().ignore_errors(true).try_get_matches().unwrap_or_default();
    if let Ok(Some(path)) = innermost(&first).try_get_one::<PathBuf>("settings") {
        let read = || anyhow::Ok(std::fs::read_to_string(path)?.parse::<toml::Table>()?);
        let place = || format!("the settings file {}", path.display());
        for (key, value) in read().with_context(place)? {
            let name = variable(&key);
            if !has_variable(&command(), &name) {
                bail!("{}: there is no setting {key:?}; docs/reference/settings.md lists them", place());
            }
            if std::env::var_os(&name).is_none() {
                // SAFETY: this is the only thread.
                unsafe { std::env::set_var(name, text(&value)) };
            }
        }
    }
    Ok(command().get_matches())
}

fn has_variable(command: &Command, name: &str) -> bool {
    command.get_arguments().any(|arg| arg.get_env().is_some_and(|it| it == name))
        || command.get_subcommands().any(|inner| has_variable(inner, name))
}

fn text(value: &toml::Value) -> String {
    match value {
        toml::Value::String(text) => text.clone(),
        toml::Value::Array(items) => items.iter().map(text).collect::<Vec<_>>().join(","),
        other => other.to_string(),
    }
}

/// The settings that were given in any way, as flags, so that a node's `argv` is all that it needs.
pub fn given(matches: &ArgMatches) -> Vec<String> {
    let (matches, all) = (innermost(matches), Settings::augment_args(Command::new("")));
    let flag = |arg: &clap::Arg| {
        let id = Some(arg.get_id().as_str()).filter(|id| *id != "settings")?;
        matches.value_source(id).filter(|source| *source != ValueSource::DefaultValue)?;
        // A tool may start the node from another directory.
        let path = matches.try_get_one::<PathBuf>(id).ok().flatten().and_then(|path| std::path::absolute(path).ok());
        let value = path.as_deref().map_or(matches.get_raw(id)?.next()?, |path| path.as_os_str());
        Some(format!("--{}={}", arg.get_long()?, value.display()))
    };
    all.get_arguments().filter_map(flag).collect()
}

/// Generates the reference of all settings in Markdown, from the flags of `baton node`.
pub fn reference(command_line: &Command) -> String {
    let mut text = String::from(
        "# Settings\n\nMade by `baton settings`. Each is a flag of `baton node` (`--repair-grace 5s`), a variable \
         (`BATON_REPAIR_GRACE=5s`)\nand a key in the file that `--settings` names (`repair-grace = \"5s\"`), in that \
         order of precedence.\n`baton up` sets the first group itself, and hands the others to all its nodes.\n",
    );
    let node = command_line.find_subcommand("node").and_then(|node| node.find_subcommand("broker"));
    let flags: Vec<_> = node.into_iter().flat_map(Command::get_arguments).collect();
    for group in flags.chunk_by(|a, b| a.get_help_heading() == b.get_help_heading()) {
        text += &format!(
            "\n## {}\n\n| Setting | Default | |\n|---|---|---|\n",
            group[0].get_help_heading().unwrap_or("A node")
        );
        for flag in group {
            let help = flag.get_help().map(ToString::to_string).unwrap_or_default();
            let (help, told) = help.split_once(" [default: ").unwrap_or((&help, ""));
            let default = flag.get_default_values().first().and_then(|it| it.to_str());
            let (name, default) = (flag.get_long().unwrap_or(""), default.unwrap_or(told.trim_end_matches(']')));
            text += &format!("| `{name}` | {default} | {help} |\n");
        }
    }
    text
}
