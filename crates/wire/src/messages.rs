//! Every request that one node can send to another.

use crate::{
    AlikeTails, AssignmentChanges, CompareIds, ComparedIds, ListLeaders, PauseTasks, RunFragment, SummariseKeys,
    WatchTailChanges,
};
use crate::{
    AppendInRun, AppendLog, AppendRouted, Call, CallError, CancelQueries, CopiedBatch, CopyAhead, CopyTail,
    CopyUnsaved, FetchLog, FetchRuns, FetchedRuns, GetCatalog, GetNewest, GetNewestWhole, GetUsage, IdentifyLog,
    KeepLookup, KeepRuns, LendWindow, LentWindow, ListLog, ListQueries, ListedQuery, LogContents, LogReply, Origin,
    PassOn, Produced, Reduce, ReleaseLog, ReleaseLogLater, RoutedReply, SharedFilters, Striping, Usage,
};
use crate::{CommitTick, FetchSlice, ListTicks, PushSlice};
use crate::{GetLoadParts, IsServing, LoadPartDone, LoadParts, LoadProgress, RunLoadPart, WatchLoads};
use crate::{GetNewestNote, GetUnreportedCpu, TakeWindows};
use baton_catalog::{EarlierDefinition, LogIdentity, Node, Op, Receipt, SegmentPiece, TableOp, Tail, TailPiece};
use baton_types::{
    Epoch, FileId, FileLimits, FileRef, Format, Interval, Intervals, KeyFindings, Layout, LayoutId, Level, Millis,
    NodeId, Offset, Offsets, Partition, QueryId, SegmentMeta, Summary, TableId, TableSpec, Version,
    format::{Since0_3, Since0_3_1, Since0_4, Since0_4_1},
    keyed::{Base, History, KeyPiece},
    scan::{Grouping, Precision, Priority, Scan, Trial},
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Declares [`Request`], and the type of each request's reply.
macro_rules! requests {
    ($($name:ident -> $reply:ty;)*) => {
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub enum Request {
            $($name($name),)*
        }

        impl Request {
            pub fn name(&self) -> &'static str {
                match self {
                    $(Self::$name(_) => stringify!($name),)*
                }
            }
        }

        $(
            impl From<$name> for Request {
                fn from(call: $name) -> Self {
                    Self::$name(call)
                }
            }

            impl Call for $name {
                type Reply = $reply;
            }
        )*
    };
}

// A request is sent as its position here, so a new one goes at the end.
requests! {
    // To the coordinator
    Heartbeat -> Welcome;
    WatchTails -> Assignments;
    Save -> Arc<Tail>;
    Propose -> Version;
    GetStatus -> Status;
    GetProblems -> Vec<String>;
    CannotStart -> ();
    GetFormat -> Format;
    // To servers and ingesters
    Ping -> ();
    RunScan -> Scanned;
    KeepRuns -> ();
    FetchRuns -> FetchedRuns;
    Reduce -> Produced;
    // To servers
    Hold -> ();
    Release -> ();
    Inventory -> Vec<FileId>;
    VerifyOriginals -> ();
    CheckOriginal -> Option<String>;
    Vacant -> ();
    RunJob -> JobDone;
    CopyAhead -> ();
    // To ingesters
    CopyTail -> Vec<CopiedBatch>;
    // To the built-in log
    AppendLog -> Result<Offsets, String>;
    FetchLog -> LogReply;
    ReleaseLog -> ();
    // To servers, ingesters and brokers
    GetUsage -> Usage;
    // To brokers
    ListQueries -> Vec<ListedQuery>;
    CancelQueries -> bool;
    // To ingesters
    CopyUnsaved -> Option<bytes::Bytes>;
    // To the built-in log
    IdentifyLog -> LogIdentity;
    // To the coordinator
    MarkStorage -> String;
    IsInUse -> bool;
    // To servers and ingesters
    GetUptime -> std::time::Duration;
    // To the built-in log
    ReleaseLogLater -> ();
    ListLog -> LogContents;
    // To servers and ingesters
    GetProgress -> baton_types::scan::Progress;
    // To brokers
    ListAppended -> Option<std::collections::BTreeSet<TableId>>;
    // To the built-in log
    AppendInRun -> Result<Result<Offsets, String>, baton_catalog::NewRun>;
    AppendRouted -> RoutedReply;
    // To brokers and coordinators
    GetNewest -> baton_catalog::Newest;
    // To the coordinator
    GetCatalog -> bytes::Bytes;
    // To servers and ingesters
    KeepLookup -> ();
    // To the coordinator
    WatchTailChanges -> AssignmentChanges;
    ListLeaders -> (u32, Vec<String>);
    // To ingesters
    CompareIds -> ComparedIds;
    // To brokers
    LendWindow -> Option<LentWindow>;
    // To servers
    RunFragment -> crate::FragmentDone;
    // To servers and ingesters
    SummariseKeys -> baton_types::shuffle::KeySummary;
    // To brokers
    WatchLoads -> Vec<(baton_types::LoadId, LoadProgress)>;
    // To servers
    RunLoadPart -> LoadPartDone;
    GetLoadParts -> LoadParts;
    // To brokers
    IsServing -> bool;
    // To servers
    PauseTasks -> ();
    // To brokers and coordinators
    GetNewestWhole -> bytes::Bytes;
    // To the coordinator
    CommitTick -> crate::TickOutcome;
    // To servers
    PushSlice -> ();
    ListTicks -> Version;
    // To ingesters
    FetchSlice -> Option<bytes::Bytes>;
    // To brokers and coordinators
    PassOn -> Version;
    // To coordinators
    GetNewestNote -> Option<Version>;
    // To servers and ingesters
    GetUnreportedCpu -> crate::UnreportedCpu;
    // To brokers
    TakeWindows -> bool;
}

impl Request {
    /// For whom the work is done, if it is part of a query.
    pub(crate) fn origin(&self) -> Origin {
        match self {
            Self::RunScan(RunScan { origin, .. })
            | Self::Reduce(Reduce { origin, .. })
            | Self::RunFragment(RunFragment { origin, .. })
            | Self::SummariseKeys(SummariseKeys { origin, .. }) => *origin,
            _ => Origin::default(),
        }
    }

    /// The error for a request that was sent to a node of another role.
    pub fn misdirected(&self) -> CallError {
        CallError::Failed(format!("this node does not take {} requests; check the addresses", self.name()))
    }
}

/// Every node sends this to every coordinator. A standby takes note and says `NotLeader`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub node: Node,
    /// A random number that differs after each start of the node.
    pub incarnation: u64,
    /// Whether no leader has welcomed the node lately. This is its vote for a new one.
    pub unled: bool,
    /// The node's wall clock, which the leader compares with its own before it lets anything expire.
    pub clock: Millis,
    pub report: Report,
    pub build: Build,
}

/// Which binary a node runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub release: String,
    /// The newest format that the binary reads.
    pub format: Format,
}

impl Build {
    /// The build of this process.
    pub fn this() -> Self {
        Self { release: baton_types::format::RELEASE.into(), format: Format::NEWEST }
    }
}

/// What a node says of its state in each heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// From ingesters, for the partitions that they lead or follow.
    pub partitions: Vec<PartitionReport>,
    /// From ingesters.
    pub deep_storage: Reach,
    /// From ingesters: the seals that are being encoded, by where they start.
    pub sealing: Vec<(TableId, Partition, Offset)>,
    /// From servers: the cores that they plan to use.
    pub threads: u32,
    /// From servers: the memory that their jobs share.
    pub job_bytes: u64,
    /// From servers: how much they may be given to hold. Zero is no limit.
    pub capacity_bytes: u64,
    /// From servers: the most that they would keep of extra copies, and the stripings that brokers have lately named.
    pub extra_copy_bytes: u64,
    pub stripings: Vec<Striping>,
    /// Something that an operator should know, such as a failing disk.
    pub problem: Option<String>,
    /// From ingesters that write to deep storage: whether they have lately had to wait for it.
    #[serde(with = "baton_types::format::Since0_5")]
    pub writes_wait: Option<bool>,
    /// From brokers.
    #[serde(with = "baton_types::format::Since0_5")]
    pub vitals: Option<Vitals>,
}

/// How a broker has fared in the last seconds. The leader compares it with the others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    /// The share of the time in which its threads or its door had a queue.
    pub late_percent: u32,
    pub queries_per_s: u32,
    /// The servers and ingesters that do not answer it, if those are many.
    pub unreached: Vec<baton_types::NodeId>,
}

/// Whether a node can reach deep storage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    #[default]
    Fine,
    /// Requests may be failing. The node is no better a choice for a new partition than one that is cut off, but it
    /// keeps those that it has.
    Doubtful,
    CutOff,
}

/// What an ingester says of one partition that it leads or follows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartitionReport {
    pub table: TableId,
    pub partition: Partition,
    /// The node can answer for its tail up to here.
    pub held: Offset,
    /// How many offsets the log has beyond `saved`. Only a leader that hears from the log knows.
    pub lag: Option<u64>,
    pub state: Ingestion,
    /// The first few files of the tail that the node can neither fetch nor write again.
    pub lost: Vec<FileId>,
    /// What the table's status should say of the partition.
    #[serde(with = "Since0_4")]
    pub problem: Option<String>,
    /// How often the node has met each field that no column takes.
    #[serde(with = "baton_types::format::Since0_5")]
    pub unread_fields: std::collections::BTreeMap<String, u64>,
}

/// What an ingester is doing for one partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ingestion {
    Following,
    Reading,
    /// The log, deep storage or the coordinator is failing. Ingestion goes on by itself when the cause has passed.
    Slowed(String),
    /// The ingester waits for seals and handoffs to free memory, or for Kafka's quota. Another leader would do no better.
    Full(String),
    /// The catalog has a stop for the partition. An operator can skip to `resume`, in the log's own offsets.
    Stopped {
        reason: String,
        /// Where it stopped. A skip must name this, not a later `saved`: a report can be older than the catalog.
        saved: Offset,
        resume: Offset,
        /// Where a skip may resume instead, to pass over the records that may or may not have been read.
        resume_at_most_once: Offset,
        log: LogIdentity,
    },
}

impl Ingestion {
    /// The state of a partition with this tail, if it has stopped.
    pub fn stopped(tail: &Tail) -> Option<Self> {
        let stop = tail.stop.as_ref()?;
        Some(Self::Stopped {
            reason: stop.reason.clone(),
            saved: tail.saved,
            resume: stop.resume,
            resume_at_most_once: stop.resume_at_most_once(),
            log: stop.log,
        })
    }
}

/// The leading coordinator's reply to a [`Heartbeat`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    pub epoch: Epoch,
    /// A recent version, to stamp new files with.
    pub version: Version,
    /// The node holds all that the catalog says it does.
    pub caught_up: bool,
    /// The largest file that every server can work with, in decoded bytes. Loads are cut to it.
    pub file_bytes: u64,
    /// The room for extra copies: a server's own or, for a broker, what three quarters of the servers have.
    pub extra_copy_bytes: u64,
    /// The newest format that may be written.
    pub format: Format,
    /// How often work for queries is to halve its use of deep storage, because ingestion's writes wait.
    #[serde(with = "baton_types::format::Since0_5")]
    pub store_pressure: u8,
    /// Whether this broker is so much worse than the others that it should leave its clients to them.
    #[serde(with = "baton_types::format::Since0_5")]
    pub is_sick: bool,
}

/// Asks for an ingester's [`Assignments`]. The reply comes when the catalog is past `after`, or in about a second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchTails {
    pub node: String,
    pub after: Version,
}

/// All the partitions that one ingester leads or follows, as of a committed version. The ingester ignores assignments
/// that are older than the last ones that it got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Assignments {
    pub version: Version,
    pub tables: Vec<AssignedTable>,
}

/// What an ingester needs to know of a table in which it leads or follows a partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AssignedTable {
    pub id: TableId,
    /// The table's definition, with the layout that new files get.
    pub spec: Arc<TableSpec>,
    /// The layouts that earlier files may have. A lost file must be rebuilt in its own layout.
    pub layouts: Arc<[(LayoutId, Layout)]>,
    /// The definitions that earlier files may have, oldest first. A lost file's rows must be made again by their own.
    #[serde(with = "Since0_3")]
    pub earlier_definitions: Vec<Arc<EarlierDefinition>>,
    /// Events with an earlier time are counted as too old, and not stored.
    pub accepted_from: Millis,
    pub partitions: Vec<AssignedPartition>,
    /// For a table with a key, [`baton_catalog::Table::key_findings_of`] each of the definition's topics, in their order.
    #[serde(with = "Since0_4_1")]
    pub key_findings: Vec<KeyFindings>,
    /// `None` unless the table has live shards.
    #[serde(with = "baton_types::format::Since0_5")]
    pub slicing: Option<Arc<crate::Slicing>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AssignedPartition {
    pub partition: Partition,
    pub leads: bool,
    pub tail: Arc<Tail>,
    /// The incarnations that have begun to encode the tail's next seal. Any but the receiver's never finished it.
    pub sealers: Vec<u64>,
}

/// Commits an ingester's seal, stop or first skip, or before format 11 a checkpoint, and gives the partition's tail as it then is. A repeat is
/// refused as stale, so the sender learns its outcome by looking for its file in the tail.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Save {
    pub table: TableId,
    pub partition: Partition,
    pub op: TableOp,
}

/// Commits a client's change, at most once, and gives the version that made it. The files of a load are placed first.
/// A refusal is final: it holds for every copy of the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Propose {
    pub stamp: Version,
    /// Together with `stamp`, this identifies the request among its copies. See [`Op::Once`].
    pub id: u64,
    pub op: Op,
    /// Committed with `op`, if the client gave a key.
    pub receipt: Option<Receipt>,
    /// The sender's wall clock, by which a client was told how many rows a new retention hides.
    pub clock: Millis,
    /// What must still hold where `op` is applied.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub premises: Option<baton_catalog::Premises>,
}

/// Asks the leading coordinator for its [`Status`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStatus;

/// Asks any coordinator for its [`Status::problems`]. They may be the reason why none leads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetProblems;

/// Asks any coordinator for the cluster's format. One that is itself too old for the catalog names the format that stopped it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFormat;

/// Asks any coordinator to write an empty file with a new name to its deep storage, and for that file's path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkStorage;

impl MarkStorage {
    /// The coordinator deletes the file after this long.
    pub const LIFETIME: std::time::Duration = std::time::Duration::from_secs(10);
}

/// Asks any coordinator whether the head of the catalog refers to a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsInUse(pub FileId);

/// Sent by a node whose storage settings do not fit together, so that the status can show it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CannotStart {
    pub node: Node,
    pub reason: String,
}

/// What only the leading coordinator knows. The rest is in the catalog.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub version: Version,
    pub nodes: Vec<NodeStatus>,
    pub tables: Vec<TableStatus>,
    /// The jobs that are running, and the last few that ended.
    pub jobs: Vec<JobStatus>,
    /// The cores that all running servers plan to use.
    pub server_threads: u32,
    /// No load, handoff, compaction, summary or repair work is due or running.
    pub settled: bool,
    /// What an operator must mend, with how, if it is not about one table or one member of the cluster.
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub node: Node,
    pub state: NodeState,
    pub segments: u64,
    pub bytes: u64,
    pub problem: Option<String>,
    /// The node's binary. `None` while the node is silent.
    pub build: Option<Build>,
    /// When the leader last saw it come back as a new process.
    #[serde(with = "baton_types::format::Since0_5")]
    pub restarted: Option<Millis>,
}

/// A node's health, as the leading coordinator judges it from heartbeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    CatchingUp,
    /// The node is silent, and is routed around. Its data stays where it is for the grace period.
    Away,
    /// The node has been silent for longer than the grace period. Its data is being copied elsewhere.
    Lost,
    Draining,
    /// The node holds nothing, and can be stopped.
    Drained,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableStatus {
    pub id: TableId,
    /// The number of segments with fewer copies on live servers than the table asks for.
    pub under_replicated: u64,
    pub jobs_due: u64,
    /// The latest report of each partition's leader.
    pub partitions: Vec<PartitionReport>,
    pub problem: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobStatus {
    pub table: TableId,
    pub kind: String,
    pub interval: Interval,
    pub node: String,
    pub inputs: u64,
    pub rows: u64,
    pub started: Millis,
    pub ended: Option<Millis>,
    pub error: Option<String>,
}

/// Asks a broker for a set that has every table to which it has ever passed on an append, in this run or an earlier one.
/// It leaves out those that have moved to Kafka, and have saved those appends in its newest version. It may not know. While
/// the built-in log is silent, this tells which tables lack nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAppended;

/// Tells a silent node from a busy one. A node replies at once, whatever else it is doing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ping;

/// Asks for how long a node's process has been running, which tells whether it has survived a broken connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUptime;

/// Asks how a node is getting on with this query, which tells a costly scan from a node that hangs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetProgress(pub QueryId);

/// Asks a node to scan pieces into one partial result. Servers take pieces of segments, and ingesters pieces of tails.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunScan {
    pub query: QueryId,
    pub scan: Arc<Scan>,
    pub pieces: Vec<Piece>,
    /// Whether to fetch from deep storage the files that the server does not hold. Otherwise it declines them.
    pub read_through: bool,
    /// If this is set, a server makes extra copies of the files that it declines, for the queries that will follow.
    pub striping: Option<Striping>,
    /// The memory that the scan's partials may take on the node.
    pub memory_bytes: u64,
    pub trial: Option<Trial>,
    pub grouping: Grouping,
    pub priority: Priority,
    pub vacant: Vacant,
    pub origin: Origin,
    #[serde(with = "Since0_3_1")]
    pub filters: SharedFilters,
    /// For each piece of a tail, the further pieces that it stands for. A handler finds those among the `pieces`, and this empty.
    #[serde(with = "baton_types::format::Since0_4")]
    pub alike_tails: Vec<AlikeTails>,
    /// Set if the pieces are those of a table with a key.
    #[serde(with = "Since0_4")]
    pub history: Option<Arc<History>>,
    #[serde(with = "baton_types::format::Since0_4")]
    pub partners: Vec<baton_types::shuffle::PartnerFilter>,
    /// How many other nodes are asked for pieces of the same scan.
    #[serde(with = "baton_types::format::Since0_5")]
    pub other_nodes: u32,
    #[serde(with = "baton_types::format::Since0_5")]
    pub file_reuse: crate::FileReuse,
    /// How much longer than usual a holder may wait for a late slice or list.
    #[serde(with = "baton_types::format::Since0_5")]
    pub live_patience: Option<std::time::Duration>,
}

/// One unit of a query's work: a segment's or a tail's share of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Piece {
    File(SegmentPiece),
    Tail(TailPiece),
    Keys(Box<KeyPiece>),
    Live(baton_types::live::LivePiece),
}

/// The reply to [`RunScan`]. Invariant: `produced` has all the rows of every piece that was asked for, except that it
/// has none of those that were `declined`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scanned {
    pub produced: Produced,
    /// How many pieces `produced` covers. With the declined ones, they must add up to those that were asked for.
    pub covered: u32,
    /// The pieces that the node did not scan, by their position in the request, each with the reason.
    pub declined: Vec<(u32, String)>,
    pub read: RowsRead,
    pub vacant: Vacant,
}

/// Keeps the place of a request, or of a field of one byte, that has been removed. The encoding goes by position.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Vacant(u8);

/// What a scan has read, for the statistics of its query.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowsRead {
    pub raw: u64,
    pub summarised: u64,
    /// Of the raw rows, those that an index led to.
    pub indexed: u64,
    /// Of both kinds of rows, those that passed the filter.
    pub selected: u64,
    /// The CPU time that reading them took.
    pub cpu_us: u64,
}

/// Asks a server to copy files from deep storage to its disk. The reply comes when all are there and verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    /// Rises within an epoch, over holds and releases together, in the order in which they were decided.
    pub turn: u64,
    pub epoch: Epoch,
    pub files: Vec<FileRef>,
}

/// Deletes the server's copies, unless it has heard from a later epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    /// As [`Hold::turn`]. The server spares the files of later holds that have overtaken this request.
    pub turn: u64,
    pub epoch: Epoch,
    /// The server's incarnation when this was decided. A later incarnation has forgotten those holds, and refuses.
    pub incarnation: u64,
    /// Files that the catalog does not refer to.
    pub garbage: Vec<FileId>,
    /// Files that the catalog does refer to. A good copy of one is deleted only once deep storage is seen to have one
    /// too.
    pub spare: Vec<FileRef>,
    /// Files that the catalog does not refer to, but that a long query may still read. They are treated like the `spare`.
    #[serde(with = "baton_types::format::Since0_3")]
    pub leased: Vec<FileId>,
}

/// Asks a server for the files on its disk, except those that it has found damaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub epoch: Epoch,
    /// Whether it is being drained, and so keeps nothing of cold files on its disk until the next inventory.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub empties_cache: bool,
}

/// Asks a holder to check these files in deep storage, and to restore from its own copy those that are damaged or
/// missing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyOriginals {
    pub files: Vec<FileRef>,
}

/// Asks any server to read a file from deep storage and check every byte. The reply describes the damage, if there is
/// any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckOriginal {
    pub file: FileRef,
}

/// Asks a server to write new files to deep storage and describe them. Only the coordinator's commit makes them count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunJob {
    /// The limits on each file that the job writes.
    pub limits: FileLimits,
    /// The most memory that the job may use at a time, if the server has as much.
    pub memory_bytes: u64,
    /// The version that the job was planned from, which is also the stamp of its files.
    pub read_at: Version,
    pub spec: Arc<TableSpec>,
    pub job: Job,
    /// Samples that the job writes too. Their files follow those of `job`.
    pub samples: Vec<SampleSource>,
    #[serde(with = "Since0_3_1")]
    pub filters: SharedFilters,
    /// That of the sketches of quantiles in the summaries that it builds.
    #[serde(with = "Since0_3_1")]
    pub precision: Precision,
    /// If this is set, a compaction or a shard's seal also cuts its rows into these shards.
    #[serde(with = "baton_types::format::Since0_5")]
    pub division: Option<baton_types::Division>,
}

impl RunJob {
    /// The files that the job reads.
    pub fn files(&self) -> std::collections::BTreeSet<FileRef> {
        match &self.job {
            Job::Fold { base, history, .. } => history.files_for(base).collect(),
            _ => self.inputs().iter().map(|piece| piece.file).collect(),
        }
    }

    pub fn inputs(&self) -> Vec<&SegmentPiece> {
        self.job.inputs().into_iter().chain(self.samples.iter().flat_map(|source| &source.inputs)).collect()
    }
}

/// Where the rows for some samples come from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SampleSource {
    /// The samples to write, of which each holds all the rows of the next.
    pub samples: Vec<Arc<Summary>>,
    /// Pieces that hold all the rows of the first sample.
    pub inputs: Vec<SegmentPiece>,
}

/// The kinds of background work that a server does for the coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Job {
    /// Rewrites the visible rows of `inputs`.
    Compact { inputs: Vec<SegmentPiece>, cut: Cut },
    /// Writes one file, with the sections that are worthwhile.
    Summarise { sections: Vec<SectionSource>, spans: Intervals },
    /// Writes one file with these sections of files of summaries, unchanged.
    Repack { sections: Vec<SegmentPiece>, spans: Intervals },
    /// Writes a leaf with all these summaries, whether or not they are worthwhile, or fails. It writes no leaf if they
    /// have no rows. The rows of `stay_raw` are rewritten as in a compaction.
    RollUp { summaries: Vec<LeafSource>, spans: Intervals, stay_raw: Vec<SegmentPiece> },
    /// Writes nothing but [`RunJob::samples`].
    OnlySamples,
    /// Writes a leaf for each part, as [`Job::RollUp`] writes one. It is sent from format 8 on.
    SplitLeaf { parts: Vec<(Vec<LeafSource>, Intervals)> },
    /// Writes the base's winners after the history, as far as their time is in `kept`, and its deletions as of `now`.
    Fold { base: Base, history: Arc<History>, kept: Interval, now: Millis },
    /// Writes the visible rows of `inputs` as a clustered copy. It is sent from format 11 on.
    Cluster { inputs: Vec<SegmentPiece>, clustering: baton_types::Clustering },
    /// Writes the rows of a live piece, which the server must hold. It is sent from format 11 on.
    SealShard(baton_types::live::LivePiece),
}

impl Job {
    fn inputs(&self) -> Vec<&SegmentPiece> {
        match self {
            Self::OnlySamples | Self::Fold { .. } | Self::SealShard(_) => Vec::new(),
            Self::Compact { inputs, .. } | Self::Cluster { inputs, .. } | Self::Repack { sections: inputs, .. } => {
                inputs.iter().collect()
            }
            Self::Summarise { sections, .. } => sections.iter().flat_map(|section| &section.inputs).collect(),
            Self::RollUp { summaries, stay_raw, .. } => {
                summaries.iter().flat_map(|summary| &summary.inputs).chain(stay_raw).collect()
            }
            Self::SplitLeaf { parts } => {
                parts.iter().flat_map(|(summaries, _)| summaries).flat_map(|summary| &summary.inputs).collect()
            }
        }
    }
}

/// The reply to [`RunJob`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobDone {
    pub files: Vec<SegmentMeta>,
    /// The CPU time that computing the files took, on all threads.
    pub cpu: std::time::Duration,
}

/// Where one output of a compaction ends and the next begins.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cut {
    Time,
    /// In time, and at the start of every month too.
    Months,
    /// Along the first column of the sort key. A value with more rows than a file is cut in time.
    Key,
    /// Nowhere, if the rows fit one file. They are sorted by the key across all their time, as a second copy needs.
    Nowhere,
    /// In time. The rows keep their offsets, so that the outputs can take the place of a seal.
    Seal,
}

/// Where the rows for one summary of a rolled-up leaf come from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeafSource {
    pub summary: Arc<Summary>,
    pub inputs: Vec<SegmentPiece>,
}

/// Where the rows for one summary at one level come from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SectionSource {
    pub summary: Arc<Summary>,
    pub level: Level,
    pub inputs: Vec<SegmentPiece>,
    /// How many rows a query reads instead, if this section is not kept.
    pub rows: u64,
}
