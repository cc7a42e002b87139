//! Reads single records of a partition, to take landmarks or to compare them.

use super::{
    cluster::Consumer,
    native::NO_LEADER,
    probe::{Probe, Until},
    topic::Topic,
};
use crate::{FoundLandmarks, LogError};
use baton_catalog::{Landmark, Landmarks};
use baton_types::{Offset, Offsets, Partition};
use std::{ops::ControlFlow, sync::Arc, time::Duration};

/// See [`crate::Log::landmarks`].
pub async fn read(topic: Arc<Topic>, partition: Partition, places: Vec<Offset>) -> Result<FoundLandmarks, LogError> {
    let before = topic.describe(Duration::ZERO).await?;
    let leader = before.leaders.get(partition.0 as usize).copied().unwrap_or(NO_LEADER);
    let its = topic.clone();
    let read = move || {
        let Topic { cluster, name, .. } = &*its;
        let held = its.held(partition)?;
        let with = |consumer: Result<Consumer, String>| {
            let consumer = &mut consumer.map_err(|why| its.unavailable(why))?;
            first_records(&mut Probe { topic: &its, consumer }, &places, &held)
        };
        // A shared client's knowledge can be out of date.
        let found = with(cluster.sampling_consumer(name, partition));
        Ok::<_, LogError>((found.or_else(|_| with(cluster.own_consumer(name, partition)))?, held.start))
    };
    let (landmarks, log_start) = topic.cluster.blocking(leader, read).await?;
    if topic.describe(Duration::ZERO).await?.identity != before.identity {
        return Err(topic.unavailable("it has just been created again"));
    }
    Ok(FoundLandmarks { log: before.identity, log_start, landmarks })
}

/// Each fetch begins at the next place that the last reply did not reach.
fn first_records(probe: &mut Probe, places: &[Offset], held: &Offsets) -> Result<Landmarks, LogError> {
    let mut found = Vec::new();
    let mut places = places.iter().copied().filter(|place| held.contains(place)).peekable();
    while let Some(first) = places.next() {
        let mut is_first = true;
        probe.read(first, Until::ReplyEnds, |record| {
            let mut is_wanted = std::mem::take(&mut is_first);
            while places.next_if(|place| *place <= record.offset).is_some() {
                is_wanted = true;
            }
            if is_wanted {
                found.push(Landmark::of(record.offset, record.payload));
            }
            if places.peek().is_some() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
    }
    Ok(found.into_iter().collect())
}
