//! Keeps the queue of garbage in the coordinator's own folder. Otherwise each restart would begin the grace period anew.
//!
//! Losing the file only delays deletions, since the sweep finds the garbage again.

use crate::{condemned::SavedGarbage, context::Context, garbage};
use baton_catalog::{decode, encode};
use baton_storage::Store;
use baton_types::EnvExt;
use std::sync::Arc;
use tokio::time::{Instant, sleep};

const FILE: &str = "garbage";

/// Takes over the queue that an earlier process has left in `folder`, and then keeps the file up to date.
pub(crate) async fn follow(context: Arc<Context>, folder: Arc<dyn Store>) {
    let (owner, pause) = (context.replica.owner(), garbage::deletion_interval(&context));
    let left = folder.get(FILE).await.ok().and_then(|bytes| decode::<(u64, SavedGarbage)>(&bytes).ok());
    // What was garbage before a restore may be in use after it.
    if let Some((_, mut saved)) = left.filter(|(its_owner, _)| *its_owner == owner) {
        let head = loop {
            match context.replica.head().await {
                Ok(head) => break head,
                Err(_) => sleep(pause).await,
            }
        };
        let checked = context.env.background(move || {
            saved.keep_what_holds_in(&head);
            saved
        });
        let saved = checked.await;
        context.garbage.lock().inherit(saved);
    }
    loop {
        sleep(pause).await;
        let saved = context.garbage.lock().save(Instant::now());
        _ = folder.restore(FILE, encode(&(owner, saved))).await;
    }
}
