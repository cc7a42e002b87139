//! Chooses the partition of the built-in log for each record of a table with `dedupe`.
//!
//! The records are read as ingesters will read them, so that `7` and `"7"` go to one partition if they give one value.

use crate::{EachId, Record, Shaper, ids::id_of_bytes, json::Excerpter};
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
        let (excerpter, mut excerpts) = (Excerpter::new(&reading), Vec::new());
        let cut = |payload: &R| {
            let start = excerpts.len();
            excerpter.as_ref()?.write(payload.as_ref(), &mut excerpts).map(|()| start..excerpts.len())
        };
        let places: Vec<_> = payloads.iter().map(cut).collect();
        let texts = payloads.iter().zip(places).map(|(whole, place)| place.map_or(whole.as_ref(), |it| &excerpts[it]));
        let records: Vec<_> =
            texts.zip(0..).map(|(text, at)| Record { offset: Offset(at), ..Record::of(text) }).collect();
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

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::dedupe::EventId;
    use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};

    const KEY: IdKey = IdKey(1, 2);

    fn table() -> TableSpec {
        let file = r#"{"name": "t", "dedupe": {"by": ["user_id", "n"], "within": "1m"}, "columns": [
            {"name": "__time", "type": "timestamp"}, {"name": "user_id", "type": "string"}, {"name": "n", "type": "double"}]}"#;
        TableSpec { decoding: baton_types::shaping::Decoding::NEWEST, ..TableSpec::from_json(file).unwrap() }
    }

    fn id_at_an_ingester(spec: &TableSpec, record: &str) -> Option<EventId> {
        let (mut rows, mut found) = (Rows::new(spec), None);
        let mut shaper = Shaper::for_files(spec, &rows).unwrap().identifying(spec, &spec.id_columns(), KEY);
        let mut note = EachId(|_, id| found = Some(id));
        shaper.push_buffered_until(&mut rows, &[Record::of(record.as_bytes())], &|| false, Some(&mut note), |_, _| {});
        found
    }

    #[test]
    fn ids_never_change() {
        let id = id_at_an_ingester(&table(), r#"{"__time": 0, "user_id": "ann", "n": -0.0}"#);
        assert_eq!(id, Some(EventId { high: 0x8c2cd127c576d3f9, low: 0xd110946036d50168 }));
    }

    #[test]
    fn a_field_of_another_column_is_not_taken_for_the_id() {
        for other in [
            r#"{"name": "userId", "type": "string"}"#,
            r#"{"name": "userId", "type": "string", "stored": false}"#,
            r#"{"name": "other", "type": "string", "from": "userId"}"#,
        ] {
            let mut spec = table();
            spec.columns.push(serde_json::from_str::<baton_types::shaping::DeclaredColumn>(other).unwrap());
            let (routing, record) = (Routing { first_partitions: 997 }, r#"{"__time":0,"userId":"a","n":1}"#);
            let id = id_at_an_ingester(&spec, record).unwrap_or(id_of_bytes(KEY, record.as_bytes()));
            let routed = route(&spec, (KEY, routing), 997, &[record]).unwrap();
            assert!(routed.contains_key(&routing.partition_of(id, 997)), "{other}");
        }
    }

    #[test]
    fn a_record_is_routed_by_the_id_that_its_ingester_finds_however_it_is_written() {
        let members = r#""user_id":"a" | "user_id": 7 | "user_id" :"b" | "userId":"c" | "user\u005fid":"d" | "user_id":null
            | "x":{"user_id":"e"} | "x":"user_id" | "x":["user_id","n"] | "user_id":"f,}" | "user_id":"g\"" | "x":"{"
            | "n":1 | "n":1.0 | "n": "2" | "N":3 | "x":[{"n":4}] | "x":"n" | "user_id":"n" | "n":5e0"#;
        let (members, mut random) = (Vec::from_iter(members.split('|')), SmallRng::seed_from_u64(1));
        let record = |number| {
            let chosen: Vec<_> = (0..2 + number % 3).map(|_| *members.choose(&mut random).unwrap()).collect();
            format!(r#"{{"__time":0,{}}}"#, chosen.join(","))
        };
        let (spec, routing, records) =
            (table(), Routing { first_partitions: 997 }, Vec::from_iter((0..9_000).map(record)));
        let mut with_ids = 0;
        for (partition, records) in route(&spec, (KEY, routing), 997, &records).unwrap() {
            for (id, record) in records.iter().filter_map(|it| Some((id_at_an_ingester(&spec, it)?, it))) {
                assert_eq!(routing.partition_of(id, 997), partition, "{record}");
                with_ids += 1;
            }
        }
        assert!(with_ids > 2_000, "only {with_ids} records have ids");
    }
}
