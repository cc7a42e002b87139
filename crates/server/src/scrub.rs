//! Checks all files slowly and in turn, so that damage to one copy is found while the other is still good.
//!
//! There are two rounds. One reads this server's copies. The other also reads their originals in deep storage, and is much
//! slower, since those bytes may be charged for, and a store keeps redundant copies of its own.

use crate::{Config, segment_cache::SegmentCache};
use baton_holder::WantedFile;
use baton_types::{Env, FileId};
use baton_wire::{IsInUse, Leader};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// The round of originals may be this far ahead of its rate, so a server with little data checks all of it soon after a start.
/// All of a cluster's servers may start together, so this is short.
const ORIGINALS_BURST: Duration = Duration::from_secs(300);
/// How long the scrub waits to hear whether a file is in use. Without an answer, the file waits for the next round.
const ASK_TIMEOUT: Duration = Duration::from_secs(5);

/// Which of the two rounds a task runs.
#[derive(Clone, Copy, PartialEq)]
pub enum Round {
    Copies,
    Originals,
}

pub async fn run(
    env: Arc<dyn Env>,
    segment_cache: Arc<SegmentCache>,
    leader: Arc<Leader>,
    config: Config,
    round: Round,
) {
    // It starts at a random file. Otherwise a server that restarts often would check the same few files for ever.
    let files = segment_cache.inventory().await;
    let mut last = files.get(env.random() as usize % files.len().max(1)).copied().unwrap_or_default();
    drop(files);
    let time_for = |bytes: u64, rate: u64| Duration::from_secs_f64(bytes as f64 / rate.max(1) as f64);
    // When the originals that have been read so far would all have been read at their rate.
    let mut paid_until = Instant::now();
    loop {
        sleep(config.scrub_pause).await;
        if round == Round::Copies {
            segment_cache.resolve_in_doubt().await;
        }
        let Some(id) = segment_cache.after(last).await else { continue };
        last = id;
        let checked = match round {
            Round::Copies => segment_cache.repair_copy(id).await,
            Round::Originals => segment_cache.repair(WantedFile::Named(id), is_in_use(&leader, id)).await,
        };
        let Ok(bytes) = checked.inspect_err(|why| tracing::debug!(file = %id, %why, "a file was not scrubbed")) else {
            continue;
        };
        let now = Instant::now();
        if round == Round::Originals {
            paid_until = paid_until.max(now) + time_for(bytes, config.deep_scrub_bytes_per_second);
        }
        let owed = paid_until.saturating_duration_since(now + ORIGINALS_BURST);
        sleep(time_for(bytes, config.scrub_bytes_per_second).max(owed)).await;
    }
}

/// Whether a file that is only known from this disk is still needed. This server may have missed its release.
async fn is_in_use(leader: &Leader, id: FileId) -> bool {
    leader.call(IsInUse(id), ASK_TIMEOUT).await.unwrap_or(false)
}
