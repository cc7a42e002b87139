//! Goes round the files slowly, so that damage to one copy is found while the other is still good.

use crate::shelf::Shelf;
use baton_holder::Wanted;
use baton_types::Env;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

pub async fn run(env: Arc<dyn Env>, shelf: Arc<Shelf>, bytes_per_second: u64, pause: Duration) {
    // From a random place, or a server that restarts often would check the same few files for ever.
    let files = shelf.inventory().await;
    let mut last = files.get(env.random() as usize % files.len().max(1)).copied().unwrap_or_default();
    drop(files);
    loop {
        sleep(pause).await;
        shelf.settle_doubts().await;
        let Some(id) = shelf.after(last).await else { continue };
        last = id;
        match shelf.mend(Wanted::Named(id)).await {
            Ok(bytes) => sleep(Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1) as f64)).await,
            Err(why) => tracing::debug!(file = %id, why, "a file was not scrubbed"),
        }
    }
}
