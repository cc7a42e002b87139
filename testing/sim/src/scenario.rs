//! What a seed is about. Each turns on a different few faults, since all at once would hide each other.

use crate::{
    clients::joins::Operators,
    outages::Outages,
    world::{Dice, Weather, ms},
};
use baton_broker::{BusyConfig, Partitioning, PinConfig, SieveSizes, TuningConfig};
use baton_catalog::Node;
use baton_types::{
    Millis,
    time::{DAY, HOUR, MINUTE, SECOND},
};
use std::{ops::Range, sync::Arc, time::Duration};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill,
    Pause,
    Cut,
    Skew,
    /// All machines' clocks are wrong together, by minutes or years, for a while.
    ClockJump,
    PowerLoss,
    DeepStorage,
    Disk,
    DamagedCopy,
    DamagedOriginal,
    DamagedCatalog,
    /// A file of `dedupe`'s ids is damaged, until the operator restores it.
    DamagedIds,
    LogRetention,
    LogDivergence,
    /// Kafka removes the records whose keys have later ones.
    LogCompaction,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Load,
    Replace,
    Rollback,
    Delete,
    /// A new column or sort key.
    Layout,
    /// Which of a record's rows the table's `where` leaves out.
    Condition,
    /// Summaries, replicas, chunks or partitions.
    Settings,
    /// The retention alone, so that it is often shortened and lengthened again within [`EXPIRY_UNDO`].
    Retention,
    /// The table's `dedupe`, or the partitions that ids are routed over.
    Dedupe,
    /// Kafka's topic gains a partition.
    TopicPartition,
    Drain,
    /// Creates another table, or drops it.
    OtherTable,
    /// Merges two files behind the coordinator's back, whose own jobs never overlap. Only rule 6 keeps that safe.
    RivalCompaction,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    /// One node at a time is killed or paused, and nothing else goes wrong. Then no query may fail.
    pub gentle: bool,
    /// Gentle too, but an ingester and a server are cut off from deep storage meanwhile. Events may show later.
    pub zone_cut: bool,
    pub storm: Duration,
    pub weather: Weather,
    pub faults: Vec<Fault>,
    pub fault_gap: Duration,
    pub changes: Vec<Change>,
    pub kafka: bool,
    pub partitions: u32,
    pub ingesters: usize,
    pub servers: usize,
    pub coordinators: usize,
    pub brokers: usize,
    /// Whether brokers poll before they read the sequence. If this is not set, each draws it when it starts.
    pub polls: Option<bool>,
    pub chunk: Millis,
    /// The share of events that are late or from the future.
    pub stray: f64,
    pub garbage_grace: Duration,
    /// Rows go cold within seconds, until the cluster has settled.
    pub cold_rows: bool,
    /// The table has `keep.raw`, and one summary that it never drops.
    pub rolls_up: bool,
    /// The table keeps samples, however few rows it has, and most queries read one.
    pub samples: bool,
    /// A few queries make a table busy, so servers make extra copies of its files.
    pub busy: bool,
    /// Each record is exploded into none or several rows, and the table has a `where`.
    pub shaped: bool,
    /// Events have ids, many of them repeats, and the table has `dedupe`.
    pub dedupes: bool,
    /// The tenant column comes and goes, and scans run as those of a user with a row filter do.
    pub has_tenants: bool,
    pub outages: Option<Outages>,
    /// Several tenants watch dashboards, beside the other queries.
    pub dashboards: bool,
    /// A further client joins the table to itself.
    pub joins: bool,
    /// Further dashboards compare periods.
    pub comparisons: bool,
    /// For scripts whose windows must find their ticks. Otherwise each start draws its own.
    pub live_retention: Option<Duration>,
    /// For scripts whose table must have several shards. Otherwise each start draws its own.
    pub live_shard_rate: Option<u64>,
    /// For scripts whose windows must be too dense for cells of milliseconds.
    pub margin_cells: Option<u64>,
    /// For scripts that count requests. Ingesters then make no checkpoint early. Otherwise each start draws its own.
    pub checkpoint_interval: Option<Duration>,
    /// For scripts whose queries wait. Holders keep what has been replaced for as long as by default. Otherwise each start draws a time.
    pub keeps_old_rows: bool,
}

/// From this seed on, raw rows are rolled up. Lower seeds keep them, so that every query of theirs has an answer.
pub const FIRST_ROLL_UP_SEED: u64 = 1_000_000;

/// From this seed on, tables keep samples. Every third of them rolls up its raw rows.
pub const FIRST_SAMPLE_SEED: u64 = 2_000_000;

/// From this seed on, records are exploded and filtered as well.
pub const FIRST_SHAPED_SEED: u64 = 3_000_000;

/// In each million of seeds, those from this one on have busy tables.
pub const FIRST_BUSY_SEED: u64 = 900_000;

/// In each hundred thousand seeds, those from this one on have tables with `dedupe`.
pub const FIRST_DEDUPE_SEED: u64 = 50_000;
/// These of them read Kafka, whose topic soon gains partitions.
pub const REROUTING_SEEDS: Range<u64> = 53_000..55_000;
/// In each fifty thousand seeds, those from this one on have tables with tenants.
pub const FIRST_TENANT_SEED: u64 = 25_000;
/// In each million of seeds, those from this one up to [`FIRST_BUSY_SEED`] have outages of the catalog's sequence.
pub const FIRST_OUTAGE_SEED: u64 = 800_000;

/// In each million of seeds, these have tenants and so many servers that files are cut by shard.
pub const SHARD_SEEDS: Range<u64> = 700_000..800_000;

/// In each five thousand seeds, these have joins.
pub const JOIN_SEEDS: Range<u64> = 2_000..2_500;

/// In each five thousand seeds, these have three coordinators, and so a quorum. Of the others, only a fifth do.
pub const QUORUM_SEEDS: Range<u64> = 1_500..2_000;

/// In each ten thousand seeds, these have dashboards.
pub const DASHBOARD_SEEDS: Range<u64> = 5_000..9_000;
/// These among them have [comparisons](Scenario::comparisons) too.
pub const COMPARISON_SEEDS: Range<u64> = 7_000..8_000;

/// In each ten thousand seeds, those from this one on have [`WIDE_PARTITIONS`], so that each ingester has many.
pub const FIRST_WIDE_SEED: u64 = 8_000;
pub const WIDE_PARTITIONS: u32 = 24;

/// In these seeds the table has a key, and those of the features above that go with one.
pub const KEYED_SEEDS: Range<u64> = 9_000_000..10_000_000;

pub const EXPIRY_UNDO: Duration = ms(10_000);

pub const MAX_STALE: Duration = ms(8_000);
pub const REROUTING_GRACE: Millis = 10 * SECOND;

/// The first of a month, at midnight.
const MONTH_START: Millis = 1_798_761_600_000;

/// Shortly before a minute, an hour, a day or a month ends.
pub fn start_time(dice: &Dice) -> Millis {
    MONTH_START + dice.one_of([0, 9 * DAY, 9 * DAY + 5 * HOUR, 37 * MINUTE]) - dice.below(40_000) as Millis
}

impl Scenario {
    pub fn draw(dice: &Dice) -> Self {
        use {Change::*, Fault::*};
        let (gentle, kafka) = (dice.chance(0.12), dice.chance(0.4));
        let zone_cut = !gentle && dice.chance(0.05);
        let gentle = gentle || zone_cut;
        let rate = |most: f64| if gentle || dice.chance(0.4) { 0.0 } else { most / dice.spread(1, 16) as f64 };
        let (lost, repeated, slow, late, failed, struck) =
            (rate(0.05), rate(0.05), rate(0.1), rate(0.01), rate(0.05), rate(0.02));
        let stalled = rate(0.8);
        let all = [
            Kill,
            Pause,
            Cut,
            Skew,
            ClockJump,
            PowerLoss,
            DeepStorage,
            Disk,
            DamagedCopy,
            DamagedOriginal,
            DamagedCatalog,
        ];
        let mut faults: Vec<_> = all.into_iter().filter(|_| dice.chance(0.5)).collect();
        faults.extend((kafka && dice.chance(0.25)).then_some(LogRetention));
        faults.extend((kafka && dice.chance(0.4)).then_some(LogDivergence));
        let changes =
            [Load, Replace, Replace, Rollback, Delete, Layout, Settings, Retention, Drain, OtherTable, RivalCompaction];
        Self {
            gentle,
            zone_cut,
            storm: if dice.chance(0.04) { ms(200_000) } else { dice.duration(20_000, 45_000) },
            weather: Weather { lost, repeated, slow, late, failed, stalled, struck },
            faults: if gentle { Vec::new() } else { faults },
            fault_gap: dice.duration(1_000, 8_000),
            changes: changes.into_iter().filter(|change| dice.chance(0.65) && !(gentle && *change == Drain)).collect(),
            kafka,
            partitions: 1 + dice.below(3) as u32,
            ingesters: dice.one_of([2, 2, 3]),
            servers: dice.one_of([2, 3, 3, 4]),
            coordinators: if gentle { 2 } else { dice.one_of([1, 2, 2, 3]) },
            brokers: 2,
            polls: None,
            chunk: dice.one_of([1, 2, 2, 5, 10, 60]) * SECOND,
            stray: dice.one_of([0.0, 0.05, 0.3]),
            garbage_grace: dice.duration(2_000, 6_000),
            cold_rows: false,
            rolls_up: false,
            samples: false,
            busy: false,
            shaped: false,
            dedupes: false,
            has_tenants: false,
            outages: None,
            dashboards: false,
            joins: false,
            comparisons: false,
            live_retention: None,
            live_shard_rate: None,
            margin_cells: None,
            checkpoint_interval: None,
            keeps_old_rows: false,
        }
    }

    /// With many late events, since those are what falls into closed days.
    pub fn rolling_up(self) -> Self {
        Self { rolls_up: true, stray: 0.3, ..self }
    }

    pub fn shaping(mut self) -> Self {
        self.changes.push(Change::Condition);
        Self { shaped: true, ..self }
    }

    pub fn with_growing_topic(mut self, dice: &Dice) -> Self {
        while !self.kafka {
            self = Self::draw(dice);
        }
        self.changes.extend(vec![Change::TopicPartition; self.changes.len() + 1]);
        self
    }

    pub fn deduplicating(mut self) -> Self {
        self.changes.extend([Change::Dedupe; 2]);
        self.faults.extend(self.faults.contains(&Fault::DamagedOriginal).then_some(Fault::DamagedIds));
        Self { dedupes: true, ..self }
    }

    /// Its own client loads and updates such a table.
    pub fn with_key(mut self, dice: &Dice) -> Self {
        self.changes.retain(|change| [Change::Delete, Change::Drain, Change::OtherTable].contains(change));
        Self { busy: dice.chance(0.3), ..self }
    }

    /// With three replicas, only the largest of these clusters still has shards.
    pub fn with_many_servers(self, dice: &Dice) -> Self {
        Self { servers: dice.one_of([8, 9, 16]), has_tenants: true, ..self }
    }

    pub fn has_many_servers(&self) -> bool {
        self.servers >= 8
    }

    pub fn with_compacted_topic(mut self) -> Self {
        self.faults.extend((self.kafka && !self.faults.is_empty()).then_some(Fault::LogCompaction));
        self
    }

    /// The outages take the place of a gentle seed's faults.
    pub fn with_outages(self, dice: &Dice) -> Self {
        let outages = Some(if self.gentle { Outages::Alone } else { Outages::AmongFaults });
        Self { outages, gentle: false, zone_cut: false, busy: dice.chance(0.3), ..self }
    }

    pub fn has_true_clocks(&self) -> bool {
        !self.faults.iter().any(|it| matches!(it, Fault::Skew | Fault::ClockJump))
    }

    /// Whether the log can always give a tail's files again, byte for byte.
    pub fn can_rebuild_tails(&self) -> bool {
        (self.shaped || !self.changes.contains(&Change::Layout))
            && !self.faults.contains(&Fault::LogRetention)
            && !self.faults.contains(&Fault::LogDivergence)
            && !self.faults.contains(&Fault::LogCompaction)
    }

    /// Sizes and delays are shrunk, so that a few thousand rows in a minute reach every limit. They differ between starts.
    pub fn ingester(&self, dice: &Dice, node: Node, coordinators: Vec<String>) -> baton_ingest::Config {
        let default = baton_ingest::Config::new(node, coordinators);
        baton_ingest::Config {
            checkpoint_interval: self.checkpoint_interval.unwrap_or_else(|| ms(dice.one_of([300, 1_000, 1_000]))),
            checkpoint_bytes: self
                .checkpoint_interval
                .map_or_else(|| dice.spread(2_000, 100_000) as usize, |_| usize::MAX),
            many_partitions: WIDE_PARTITIONS as usize / 2,
            seal_rows: dice.spread(20, 300),
            seal_lag: dice.duration(100, 30_000),
            merged_checkpoints: dice.one_of([2, 4, 16]),
            pack_lifetime: dice.duration(2_000, 120_000),
            merge_after: dice.duration(1, 5_000),
            linger: if self.keeps_old_rows { default.linger } else { dice.duration(1, 3_000) },
            release_after: dice.duration(4_000, 20_000),
            scrub_interval: ms(2_000),
            memory_bytes: if self.gentle || dice.chance(0.7) { 1 << 30 } else { dice.spread(20_000, 150_000) as usize },
            most_id_bytes: if self.dedupes && !self.gentle && dice.chance(0.5) {
                dice.spread(200, 20_000)
            } else {
                u64::MAX
            },
            ..default
        }
    }

    pub fn server(dice: &Dice, node: Node, coordinators: Vec<String>) -> baton_server::Config {
        // With so little memory for open files, scans read them in rounds.
        let (open_files, open_file_bytes) = dice.one_of([(4, 256 << 10), (1_000, 1 << 30)]);
        baton_server::Config {
            open_files,
            open_file_bytes,
            read_through_bytes: dice.one_of([16 << 10, 1 << 20]),
            read_through_disk_bytes: 8 << 20,
            key_bytes: open_file_bytes,
            scrub_pause: ms(300),
            fragments: Some(baton_server::FragmentConfig { workers: Arc::new(Operators), memory_bytes: None }),
            ..baton_server::Config::new(node, coordinators)
        }
    }

    pub fn coordinator(&self, dice: &Dice, node: Node, coordinators: Vec<String>) -> baton_coordinator::Config {
        let default = baton_coordinator::Config::new(node, coordinators);
        let mut config = baton_coordinator::Config {
            repair_grace: dice.duration(1_000, 10_000),
            release_delay: if self.keeps_old_rows { default.release_delay } else { dice.duration(10, 3_000) },
            garbage_grace: self.garbage_grace,
            rollback_window: dice.duration(3_000, 30_000),
            expiry_undo: EXPIRY_UNDO,
            load_timeout: ms(10_000),
            rerouting_grace: ms(REROUTING_GRACE as u64),
            snapshot_every: dice.spread(5, 100),
            ..default
        };
        config.policy.file.rows = dice.spread(100, 2_000);
        config.policy.fan_in = dice.one_of([3, 4, 10]);
        config.policy.summary_rows = dice.spread(30, 300);
        config.live.retention = self.live_retention.unwrap_or_else(|| dice.duration(4_000, 60_000));
        config.live.rows_per_second = self.live_shard_rate.unwrap_or_else(|| dice.one_of([1, 1, 20, 1_000]));
        if self.samples {
            config.policy.sample_rows = 1;
        }
        config
    }

    pub fn broker(&self, dice: &Dice, node: Node, coordinators: Vec<String>) -> baton_broker::Config {
        let cache_bytes = dice.one_of([256 << 10, 8 << 20]);
        // So that a top-N of a few groups goes through a sieve.
        let sieves = SieveSizes { sampled_rows_per_winner: 1, buckets_per_winner: 1, few_groups: 2 };
        // So that some group-bys of a few hundred groups are partitioned, in several runs.
        let partitioning = Partitioning { most_groups: dice.one_of([30, 200, 100_000]), table_groups: 64 };
        let interval = dice.duration(2_000, 8_000);
        let tuning = TuningConfig {
            interval,
            settling_time: Duration::ZERO,
            min_rows: 1,
            log_bytes: 64 << 10,
            ..TuningConfig::default()
        };
        let config = baton_broker::Config {
            tuning,
            pin: PinConfig {
                is_sequence_remote: self.polls.unwrap_or_else(|| dice.chance(0.5)),
                max_stale: MAX_STALE,
                ..PinConfig::default()
            },
            round_rows: 200,
            margin_cells: self.margin_cells.unwrap_or(if self.gentle || cache_bytes > 1 << 20 { 4_096 } else { 12 }),
            cache_bytes,
            sieves,
            partitioning,
            ..baton_broker::Config::new(node, coordinators)
        };
        if !self.busy {
            return config;
        }
        let busy = BusyConfig {
            fewest_servers: 2,
            least_file_scans_per_s: 0.1,
            bytes_per_request: 1e8,
            idle_timeout: dice.duration(2_000, 30_000),
        };
        baton_broker::Config { busy, ..config }
    }
}
