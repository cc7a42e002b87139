//! What the roles that hold rows have in common: moving segments to and from deep storage, tails and live shards in memory, and answering scans.

mod answer;
mod deep;
mod exchange;
mod live;
mod lookups;
mod pack;
mod partials;
mod query_reads;
mod shuffle;
mod slice_transfer;
pub mod tail;
mod timeout;
mod write_waits;

pub use answer::{ScanAnswer, refusal, rows_read};
pub use deep::{DeepStore, FetchError, WantedFile};
pub use exchange::Exchange;
pub use live::LiveShards;
pub use pack::Pack;
pub use partials::KeptPartials;
pub use shuffle::{Pages, page_of};
pub use slice_transfer::{compress_slice, decompress_slice};
