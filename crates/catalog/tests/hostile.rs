//! Commits and snapshots whose checksums hold, but which no sound writer makes, are refused. See docs/development/fuzzing.md.

use baton_catalog::{
    Catalog, Checkpoint, Commit, Draft, Grant, KeyFormatChange, LogIdentity, Merge, Op, Refusal, RejectFile, Right,
    SegmentEntry, Table, TableOp, UserOp, decode, encode,
};
use baton_types::{
    Column, ColumnType, Content, Epoch, FileId, FileRef, Interval, KeyFindings, KeyReading, Offset, Partition,
    SegmentMeta, Span, TableId, TableSpec, Value,
    scan::{Expr, Filter, MAX_DEPTH, Operator},
};
use std::sync::Arc;

const TABLE: TableId = TableId(1);
const PARTITION: Partition = Partition(0);

fn checkpoint(from: u64, rows: u64) -> TableOp {
    let file = FileRef { id: FileId { nonce: from, ..FileId::default() }, bytes: 1, checksum: 0, packed: None };
    let file = SegmentMeta {
        file,
        decoded_bytes: file.bytes,
        spans: Interval::new(0, 1).into(),
        content: Content::Rows { rows, key: None, layout: Default::default() },
        ranges: None,
        tenants: None,
    };
    TableOp::Checkpoint(Checkpoint {
        partition: PARTITION,
        epoch: Epoch(0),
        offsets: Offset(from)..Offset(from + 1),
        file: Some(file),
        log: LogIdentity(0),
        bookmarks: Default::default(),
        columns: 1,
        rejected: u64::MAX,
        rejects: None,
        records: None,
        filtered: 0,
        too_old: u64::MAX,
        accepted_from: Interval::ALL.from,
        digest: Default::default(),
        landmarks: None,
        ids: None,
        key_formats: Default::default(),
    })
}

/// A table with two checkpoints.
fn draft() -> Draft {
    let spec = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}], "source": {"partitions": 1}}"#;
    let mut draft = Draft::new(&Catalog::default(), 0, 0);
    draft.add([Op::CreateTable(Arc::new(TableSpec::from_json(spec).unwrap()))]).unwrap();
    draft.add([checkpoint(0, 1), checkpoint(1, 1)].map(|op| Op::Table(TABLE, op))).unwrap();
    draft
}

#[test]
fn a_merge_that_arrives_twice_does_not_retire_its_own_file() {
    let merge = |rows| {
        let TableOp::Checkpoint(Checkpoint { file, .. }) = checkpoint(9, rows) else { unreachable!() };
        let merge = Merge { partition: PARTITION, epoch: Epoch(0), merges: 0, offsets: Offset(0)..Offset(2), file };
        [Op::Table(TABLE, TableOp::MergeCheckpoints(merge))]
    };
    let mut draft = draft();
    assert!(draft.add(merge(1)).is_err(), "it has lost a row");
    draft.add(merge(2)).unwrap();
    assert!(draft.add(merge(2)).is_err());
    assert_eq!(draft.retired().iter().map(|file| file.id.nonce).collect::<Vec<_>>(), [0, 1]);
}

#[test]
fn only_the_newest_files_of_rejected_events_are_kept() {
    let mut draft = draft();
    for offset in 2..14 {
        let TableOp::Checkpoint(plain) = checkpoint(offset, 1) else { unreachable!() };
        let rejects = plain.file.as_ref().map(|it| RejectFile { file: it.file, events: 100 });
        draft.add([Op::Table(TABLE, TableOp::Checkpoint(Checkpoint { file: None, rejects, ..plain }))]).unwrap();
    }
    assert_eq!(draft.retired().iter().map(|file| file.id.nonce).collect::<Vec<_>>(), [2, 3]);
    assert_eq!(draft.catalog().files().count(), 2 + 10);
    draft.add([Op::Table(TABLE, TableOp::ForgetRejects(1))]).unwrap();
    assert_eq!((draft.retired().len(), draft.catalog().files().count()), (12, 2));
}

/// The bytes of `value` with `more` after them, under one checksum.
fn followed_by(value: impl serde::Serialize, more: &[u8]) -> Vec<u8> {
    let encoded = encode(&value);
    let body = [&encoded[..encoded.len() - 8], more].concat();
    [&body[..], &xxhash_rust::xxh3::xxh3_64(&body).to_le_bytes()].concat()
}

#[test]
fn a_map_cannot_claim_memory() {
    let (version, at, epoch, leader, floor, nodes) = (0u64, 0i64, 0u64, None::<String>, 0u64, 1u64 << 60);
    assert!(decode::<Catalog>(&encode(&(version, at, epoch, leader, floor, nodes))).is_err());
}

#[test]
fn a_filter_cannot_overflow_the_stack() {
    let delete = |filter| Op::Table(TABLE, TableOp::Delete { interval: Interval::ALL, filter, probe: None });
    let nest = |depth| (1..depth).fold(Filter::TRUE, |inner, _| Filter::Not(Box::new(inner)));
    assert!(draft().add([delete(nest(MAX_DEPTH))]).is_ok());
    assert!(draft().add([delete(nest(MAX_DEPTH + 1))]).is_err());
    let (head, table_op, delete, not) = ((1u64, 0u64, 0i64, 1u8), 8u8, 12u8, 2u8);
    let endless = followed_by((head, table_op, TABLE, delete, Interval::ALL), &vec![not; 1 << 20]);
    assert!(decode::<Commit>(&endless).is_err());
}

#[test]
fn a_filter_that_can_fail_is_stored_neither_as_a_deletion_nor_as_a_grant() {
    let long = || Expr::Column(Column { name: "n".into(), kind: ColumnType::Long });
    let constant = |value| Expr::Literal(Value::Long(value), ColumnType::Long);
    let double = |value| Expr::ToDouble(Box::new(value));
    let combine = |left, operator, right| Expr::Arithmetic(Box::new(left), operator, Box::new(right));
    let quotient = || combine(long(), Operator::Divide, long());
    for (value, is_stored) in [
        (quotient(), false),
        (double(quotient()), false),
        (Expr::Case(vec![(Filter::IsNull(quotient()), long())], Box::new(long())), false),
        (combine(long(), Operator::Add, constant(1)), false),
        (combine(long(), Operator::Divide, constant(0)), false),
        (combine(long(), Operator::Divide, constant(-1)), false),
        (combine(long(), Operator::Remainder, constant(10)), true),
        (combine(double(long()), Operator::Divide, double(long())), true),
    ] {
        let filter = Filter::Not(Box::new(Filter::Any(vec![Filter::IsNull(value)])));
        let grant = Grant { rights: vec![Right::Read], rows: Some((String::new(), filter.clone())) };
        let granting = [UserOp::Create([0; 32]), UserOp::Grant(Some(TABLE), Some(grant))];
        assert_eq!(draft().add(granting.map(|op| Op::User("u".into(), op))).is_ok(), is_stored, "{filter:?}");
        let deleting = Op::Table(TABLE, TableOp::Delete { interval: Interval::ALL, filter, probe: None });
        assert_eq!(draft().add([deleting]).is_ok(), is_stored);
    }
}

#[test]
fn sizes_and_offsets_cannot_overflow() {
    let skip = |saved, resume| TableOp::Skip { partition: PARTITION, saved, resume, log: LogIdentity(0) };
    let refuses = |ops: Vec<TableOp>| draft().add(ops.into_iter().map(|op| Op::Table(TABLE, op))).is_err();
    assert!(refuses(vec![checkpoint(2, u64::MAX)]));
    assert!(refuses(vec![skip(Offset(2), Offset(u64::MAX)), skip(Offset(u64::MAX), Offset(0))]));
}

#[test]
fn a_snapshot_must_keep_the_invariants() {
    let reads = |change: fn(&mut Table)| {
        let mut catalog = draft().catalog().clone();
        change(Arc::make_mut(catalog.tables.get_mut(&TABLE).unwrap()));
        decode::<Catalog>(&encode(&catalog)).is_ok()
    };
    assert!(reads(|_| {}));
    assert!(!reads(|table| table.tails.clear()));
    assert!(!reads(|table| Arc::make_mut(&mut table.tails[0]).entries.reverse()));
    assert!(!reads(|table| Arc::make_mut(&mut table.spec).chunk = Span(0)));
    assert!(!reads(|table| {
        let (file, origin) = (table.tails[0].entries[0].files[0].clone(), baton_catalog::Origin::Load);
        let parent = Some(file.file.id);
        let its_own_parent = SegmentEntry {
            file,
            origin,
            as_of: Default::default(),
            parent,
            holders: Default::default(),
            unprofitable: Default::default(),
        };
        table.timeline = decode(&encode(&vec![its_own_parent])).unwrap();
    }));
}

#[test]
fn a_replica_replays_what_the_rules_of_its_own_release_would_refuse() {
    let base = draft().catalog().clone();
    let spec = TableSpec { replicas: 9, ..TableSpec::clone(&base.tables[&TABLE].spec) };
    let ops = vec![Op::Table(TABLE, TableOp::Update(spec.into()))];
    assert!(draft().add(ops.clone()).is_err());
    let next = base.apply(Commit { version: base.version.next(), nonce: 0, at: 0, ops, format: base.format }).unwrap();
    assert_eq!(decode::<Catalog>(&encode(&next)).unwrap().tables[&TABLE].spec.replicas, 9);
}

#[test]
fn a_deletion_cannot_overlook_what_another_partition_has_shown_of_the_kafka_keys() {
    let spec =
        r#"{"name": "t", "key": ["id"], "columns": [{"name": "id", "type": "long"}], "source": {"kafka": "k:1"}}"#;
    let mut draft = Draft::new(&Catalog::default(), 0, 0);
    draft.add([Op::CreateTable(Arc::new(TableSpec::from_json(spec).unwrap()))]).unwrap();
    draft.add([Op::Table(TABLE, TableOp::TopicPartitions { topic: "t".into(), count: 2 })]).unwrap();
    let table = draft.catalog().tables[&TABLE].clone();
    let mut save = |number: u32, findings_after, findings_of_topic| {
        let TableOp::Checkpoint(plain) = checkpoint(0, 1) else { unreachable!() };
        let checkpoint = Checkpoint {
            partition: Partition(number),
            epoch: table.tails[number as usize].epoch,
            columns: table.spec.columns.len() as u32,
            file: None,
            key_formats: KeyFormatChange { findings_after, findings_of_topic, ..Default::default() },
            ..plain
        };
        draft.add([Op::Table(TABLE, TableOp::Checkpoint(checkpoint))]).map(drop)
    };
    let nothing = KeyFindings::default();
    let misfit = nothing.after(Default::default(), KeyReading::all().collect());
    save(0, Some(misfit), None).unwrap();
    assert!(matches!(save(1, None, Some(nothing)), Err(Refusal::Stale(_))));
    save(1, None, Some(misfit)).unwrap();
}
