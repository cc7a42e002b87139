//! Chooses the partition of the built-in log for each record of a table with `dedupe`.
//!
//! The records are read as ingesters will read them, so that `7` and `"7"` go to one partition if they give one value.

use crate::{EachId, Record, Shaper, ids::id_of_bytes};
use baton_segment::Rows;
use baton_types::{
    Offset, Partition, SpecError, TableSpec,
    dedupe::{IdKey, Routing},
};
use std::collections::BTreeMap;

/// Shares JSON records out among `partitions`, and keeps their order within each.
pub fn route<R: AsRef<[u8]> + Clone>(
    spec: &TableSpec,
    (key, routing): (IdKey, Routing),
    partitions: u32,
    payloads: &[R],
) -> Result<BTreeMap<Partition, Vec<R>>, SpecError> {
    let mut routes = vec![(partitions == 1).then_some(Partition(0)); payloads.len()];
    if partitions > 1 {
        let reading = spec.for_routing();
        let mut rows = Rows::new(&reading);
        let mut shaper = Shaper::for_files(&reading, &rows)?.identifying(&reading, &spec.routing_columns(), key);
        let record = |(payload, position)| Record { offset: Offset(position), ..Record::of(R::as_ref(payload)) };
        let records: Vec<_> = payloads.iter().zip(0..).map(record).collect();
        let mut torn = None;
        let mut note = EachId(|Offset(position), id| {
            let partition = routing.partition_of(id, partitions);
            if *routes[position as usize].get_or_insert(partition) != partition {
                torn.get_or_insert(position + 1);
            }
        });
        shaper.push_buffered_until(&mut rows, &records, &|| false, Some(&mut note), |_, _| {});
        if let Some(number) = torn {
            return Err(SpecError(format!(
                "event {number} is a list whose rows belong in several partitions; send each of its objects on a line of its own"
            )));
        }
    }
    let mut routed = vec![Vec::new(); partitions as usize];
    for (payload, route) in payloads.iter().zip(routes) {
        let partition = route.unwrap_or_else(|| routing.partition_of(id_of_bytes(key, payload.as_ref()), partitions));
        routed[partition.0 as usize].push(payload.clone());
    }
    Ok((0..).map(Partition).zip(routed).filter(|(_, records)| !records.is_empty()).collect())
}
