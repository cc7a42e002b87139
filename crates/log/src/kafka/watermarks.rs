//! Asks one broker which offsets its partitions hold. The questions that arrive during one request share the next.
//!
//! Kafka answers a connection's requests one by one, and a reader asks several times when it starts or reconnects. With a
//! request for each question, hundreds of readers would wait for many seconds on a busy broker.

use super::{
    client::{self, Client},
    cluster::TIMEOUT,
};
use baton_types::{Offset, Offsets, Partition};
use parking_lot::Mutex;
use rdkafka::{
    TopicPartitionList,
    bindings::rd_kafka_offsets_for_times,
    topic_partition_list::TopicPartitionListElem,
    types::{RDKafkaErrorCode, RDKafkaRespErr},
};
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Instant,
};

pub type TopicPartition = (String, Partition);
/// `None` if the request has failed, perhaps for another partition's sake.
type Answer = Option<Result<Offsets, String>>;

#[derive(Default)]
pub struct WatermarkQuestions {
    waiting: Mutex<BTreeMap<TopicPartition, Arc<OnceLock<Answer>>>>,
    /// Its holder asks for all that wait.
    turn: Mutex<()>,
}

impl WatermarkQuestions {
    /// The answer is from a `request` that was sent after this call began, which readers rely on.
    pub fn ask(
        &self,
        partition: TopicPartition,
        request: impl Fn(&[TopicPartition]) -> Result<Vec<Offsets>, String>,
    ) -> Result<Offsets, String> {
        let own = self.waiting.lock().entry(partition.clone()).or_default().clone();
        let turn = self.turn.lock();
        if own.get().is_none() {
            let take_waiting = || std::mem::take(&mut *self.waiting.lock());
            let (partitions, mut answers): (Vec<_>, Vec<_>) = take_waiting().into_iter().unzip();
            let began = Instant::now();
            match request(&partitions) {
                Ok(found) => answers.iter().zip(found).for_each(|(answer, held)| _ = answer.set(Some(Ok(held)))),
                Err(why) => {
                    // Those who have waited behind a silent broker do not wait for it again.
                    let is_silent = began.elapsed() >= TIMEOUT / 2;
                    answers.extend(is_silent.then(take_waiting).unwrap_or_default().into_values());
                    let failure = (is_silent || partitions.len() == 1).then_some(Err(why));
                    answers.iter().for_each(|answer| _ = answer.set(failure.clone()));
                }
            }
        }
        // Those that have been answered go first, so that their next questions join the next request.
        parking_lot::MutexGuard::unlock_fair(turn);
        own.get().cloned().flatten().unwrap_or_else(|| Ok(request(&[partition])?.remove(0)))
    }
}

/// The offsets that each of the partitions holds, as far as `client` may read them.
pub fn held(client: &Client, partitions: &[TopicPartition]) -> Result<Vec<Offsets>, String> {
    let unknown = || "the partition's offsets are not known yet".to_owned();
    client::poll(client);
    if let [(topic, Partition(number))] = partitions {
        let found = client.fetch_watermarks(topic, *number as i32, TIMEOUT);
        let (low @ 0.., high @ 0..) = found.map_err(|error| client::explain(client, error))? else {
            return Err(unknown());
        };
        return Ok(Vec::from_iter(Some(Offset(low as u64)..Offset(high as u64))));
    }
    let ask = |time| offsets_for_time(client, partitions.iter().map(|(topic, number)| (&**topic, *number)), time);
    let (starts, ends) = (ask(rdkafka::Offset::Beginning)?, ask(rdkafka::Offset::End)?);
    starts.into_iter().zip(ends).map(|(start, end)| Some(start?..end?)).collect::<Option<_>>().ok_or_else(unknown)
}

/// For each of the partitions, the offset that `time` stands for, if it has one.
pub fn offsets_for_time<'a>(
    client: &Client,
    partitions: impl Iterator<Item = (&'a str, Partition)>,
    time: rdkafka::Offset,
) -> Result<Vec<Option<Offset>>, String> {
    let mut list = TopicPartitionList::new();
    partitions.for_each(|(topic, partition)| _ = list.add_partition(topic, partition.0 as i32));
    list.set_all_offsets(time).map_err(|error| error.to_string())?;
    // SAFETY: the client and the list are alive. The answers replace the times in the list.
    match unsafe { rd_kafka_offsets_for_times(client.native_ptr(), list.ptr(), TIMEOUT.as_millis() as i32) } {
        RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR => {}
        code => return Err(client::explain(client, RDKafkaErrorCode::from(code))),
    }
    let offset = |found: &TopicPartitionListElem| {
        found.error().map_err(|error| error.to_string())?;
        Ok(found.offset().to_raw().and_then(|offset| offset.try_into().ok()).map(Offset))
    };
    list.elements().iter().map(offset).collect()
}
