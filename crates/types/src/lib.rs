//! The vocabulary that all other crates share: names, time, tables, files, and the scans that are pushed down to data.

mod budget;
mod column_type;
pub mod comments;
pub mod convert;
pub mod cpu_usage;
pub mod datasketch;
pub mod dedupe;
mod env;
mod error;
pub mod format;
pub mod functions;
mod ids;
pub mod in_flight;
pub mod json;
mod key_format;
pub mod keyed;
mod layout;
pub mod live;
pub mod number_text;
pub mod panics;
mod row_mark;
pub mod sample;
pub mod scan;
mod segment_meta;
pub mod shaping;
pub mod shuffle;
mod snapshot;
mod source;
mod summary;
mod table;
mod tenant_range;
pub mod threads;
pub mod time;
pub mod time_text;
mod tuning;
mod value;
mod view;
pub mod work_budget;
mod zone;

pub use budget::{Budget, Reservation};
pub use column_type::ColumnType;
pub use env::{Env, EnvExt, SystemEnv, ThreadUsage, Uptime, lower_priority};
pub use error::{Missing, QueryError};
pub use format::Format;
pub use ids::{
    AccountId, ClusterId, Epoch, FileId, LayoutId, LoadId, Membership, NodeId, Offset, Offsets, Partition, QueryId,
    SummaryId, TableId, Version,
};
pub use key_format::{KeyFindings, KeyFormat, KeyFormats, KeyReading, KeyReadings, KeysShown, Tombstones};
pub use layout::{Choices, Layout, TuningMode};
pub use row_mark::{GoneMarks, MarkedObject, MetEnds, Recipe, RowMark};
pub use segment_meta::{
    Content, FileLayout, FileLimits, FileRef, HiddenRows, KeyRange, PackSlot, Reject, SegmentMeta, SummarySection,
};
pub use snapshot::{DimensionClasses, EstimateBasis, Snapshot, TableScan};
pub use source::{Credentials, MAX_SCHEMA_BYTES, RecordFormat, Source, Start};
pub use summary::{Clustering, DeclaredSummary, Summary, SummaryShape};
pub use table::{Column, Keep, Span, SpecError, TableSpec};
pub use tenant_range::{BUCKET_BITS, Division, NamedTenants, ShardKey, ShardKeyId, TenantRange};
pub use time::{Grain, Interval, Intervals, Level, Millis};
pub use tuning::{ChoiceId, ChoiceNote, Rejection, TuningNotes};
pub use value::Value;
pub use view::{ViewDialect, ViewSpec};
pub use zone::{Transition, Zone, ZoneRules};

/// The event-time column. Every file has it, and every table but some with a key.
pub const TIME: &str = "__time";
/// The hidden column with a streamed row's log offset. Checkpoints and seals have it; compaction drops it.
pub const OFFSET: &str = "__offset";
/// The hidden column that decides which samples keep a raw row: see [`sample::DrawGenerator`].
pub const DRAW: &str = "__draw";
