//! The limits on what clients can make the catalog hold, and the room that always remains.

use baton_catalog::{Catalog, Checkpoint, Draft, Grant, LogIdentity, Op, Refusal, Right, TableOp, UserOp};
use baton_types::{
    Column, ColumnType, Content, FileId, FileRef, Interval, LoadId, NodeId, Offset, Partition, SegmentMeta, TableId,
    TableSpec, Value,
    scan::{Expr, Filter},
};
use serde_json::json;

#[derive(Default)]
struct Fixture(Catalog);

fn spec(name: &str, columns: usize) -> TableSpec {
    let column = |n| json!({"name": format!("c{n}"), "type": "string"});
    let mut all = vec![json!({"name": "__time", "type": "timestamp"}), json!({"name": "user", "type": "long"})];
    all.extend((0..columns).map(column));
    TableSpec::from_json(&json!({"name": name, "source": {"partitions": 1}, "columns": all}).to_string()).unwrap()
}

fn is_in(name: &str, kind: ColumnType, values: Vec<Value>) -> Filter {
    Filter::In(Expr::Column(Column { name: name.into(), kind }), values)
}

fn with_long_constant() -> Filter {
    is_in("c0", ColumnType::String, vec![Value::String("x".repeat(1_000_000))])
}

fn delete(filter: Filter) -> TableOp {
    TableOp::Delete { interval: Interval::new(0, 1), filter, probe: None }
}

fn file(nonce: u64) -> SegmentMeta {
    let file = FileRef { id: FileId { nonce, ..FileId::default() }, bytes: 1, checksum: 0, packed: None };
    let content = Content::Rows { rows: 1, key: None, layout: Default::default() };
    SegmentMeta { file, decoded_bytes: 1, spans: Interval::new(0, 1).into(), ranges: None, tenants: None, content }
}

impl Fixture {
    fn commit(&mut self, op: Op) -> Result<(), Refusal> {
        let mut draft = Draft::new(&self.0, 0, 0);
        draft.add([op])?;
        self.0 = draft.catalog().clone();
        Ok(())
    }

    fn create(&mut self, name: &str) -> TableId {
        self.commit(Op::CreateTable(spec(name, 1).into())).unwrap();
        self.0.table(name).unwrap().id
    }

    /// How many ops were accepted before one was refused for a reason that includes `why`.
    fn fill(&mut self, why: &str, mut op: impl FnMut(&mut Self, u64) -> Op) -> u64 {
        for count in 0..500 {
            let op = op(self, count);
            if let Err(refusal) = self.commit(op) {
                assert!(matches!(&refusal, Refusal::Stale(said) if said.contains(why)), "{refusal}");
                return count;
            }
        }
        panic!("there is no limit");
    }
}

#[test]
fn a_table_has_room_for_two_million_ids() {
    let mut fixture = Fixture::default();
    let table = fixture.create("t");
    let ids = is_in("user", ColumnType::Long, (0..100_000).map(Value::Long).collect());
    assert_eq!(fixture.fill("over 64 MiB", |_, _| Op::Table(table, delete(ids.clone()))), 20);
}

#[test]
fn a_full_table_has_room_for_drops() {
    let mut fixture = Fixture::default();
    let table = fixture.create("t");
    fixture.fill("over 64 MiB", |_, _| Op::Table(table, delete(with_long_constant())));
    for _ in 0..500 {
        fixture.commit(Op::Table(table, delete(Filter::TRUE))).unwrap();
    }
    // The table is now over its limit, which stops nothing that adds no tombstone.
    let load = LoadId(1);
    let (begin, stage) = (TableOp::BeginLoad { load, replace: None }, TableOp::Stage { load, files: vec![file(1)] });
    for op in [begin, stage, TableOp::FinishLoad { load, files: 1 }, TableOp::Tidy, delete(with_long_constant())] {
        fixture.commit(Op::Table(table, op)).unwrap();
    }
}

#[test]
fn full_tables_leave_room_for_other_tables_and_for_admins() {
    let mut fixture = Fixture::default();
    let mut fill_table = |name, why| {
        let table = fixture.create(name);
        fixture.fill(why, |_, _| Op::Table(table, delete(with_long_constant())))
    };
    assert_eq!(["a", "b", "c", "d"].map(|name| fill_table(name, "over 64 MiB")), [66; 4]);
    assert_eq!(fill_table("e", "the catalog is full"), 8);

    let table = fixture.0.table("a").unwrap().id;
    let grants = fixture.fill("over 384 MiB", |fixture, n| {
        fixture.commit(Op::User(n.to_string(), UserOp::Create([0; 32]))).unwrap();
        let grant = Grant { rights: vec![Right::Read], rows: Some((String::new(), with_long_constant())) };
        Op::User(n.to_string(), UserOp::Grant(Some(table), Some(grant)))
    });
    assert!(grants > 100);
    fixture.commit(Op::User("0".into(), UserOp::Grant(Some(table), None))).unwrap();
    fixture.commit(Op::DropTable(table)).unwrap();
}

#[test]
fn earlier_definitions_are_limited() {
    let (mut fixture, partition) = (Fixture::default(), Partition(0));
    let source = json!({"kafka": "k:9092", "format": "avro", "schema": " ".repeat(900_000)});
    let with_schema =
        |columns| TableSpec { source: serde_json::from_value(source.clone()).unwrap(), ..spec("t", columns) };
    fixture.commit(Op::CreateTable(with_schema(0).into())).unwrap();
    let table = fixture.0.table("t").unwrap().id;
    fixture.commit(Op::Table(table, TableOp::Partitions(1))).unwrap();
    fixture.commit(Op::Table(table, TableOp::Assign { partition, leader: Some(NodeId(1)), follower: None })).unwrap();
    let updates = fixture.fill("definitions", |fixture, n| {
        let current = fixture.0.tables[&table].clone();
        let (epoch, columns) = (current.tails[0].epoch, current.spec.columns.len() as u32);
        let checkpoint = Checkpoint {
            partition,
            epoch,
            offsets: Offset(n)..Offset(n + 1),
            file: Some(file(n)),
            log: LogIdentity(0),
            bookmarks: Default::default(),
            columns,
            rejected: 0,
            rejects: None,
            records: None,
            filtered: 0,
            too_old: 0,
            accepted_from: 0,
            digest: Default::default(),
            landmarks: None,
            ids: None,
            key_formats: Default::default(),
        };
        fixture.commit(Op::Table(table, TableOp::Checkpoint(checkpoint))).unwrap();
        Op::Table(table, TableOp::Update(with_schema(1 + n as usize).into()))
    });
    assert!(updates > 50);
}

#[test]
fn staged_files_are_limited() {
    let (mut fixture, load) = (Fixture::default(), LoadId(1));
    let table = fixture.create("t");
    fixture.commit(Op::Table(table, TableOp::BeginLoad { load, replace: None })).unwrap();
    let stage = |_: &mut Fixture, n: u64| {
        Op::Table(table, TableOp::Stage { load, files: (n * 10_000..(n + 1) * 10_000).map(file).collect() })
    };
    assert_eq!(fixture.fill("open loads", stage), 13);
    fixture.commit(Op::Table(table, TableOp::FinishLoad { load, files: 130_000 })).unwrap();
}
