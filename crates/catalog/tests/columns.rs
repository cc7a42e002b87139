//! Changes to columns, as far as other things in the catalog depend on them.

use baton_catalog::{Catalog, ClosedDays, Draft, Grant, Op, Refusal, Right, Table, TableOp, UserOp};
use baton_types::{
    DeclaredSummary, Format, Interval, LoadId, Offset, Summary, TableSpec,
    scan::{Expr, Filter},
    shaping::Decoding,
    time::DAY,
};
use serde_json::{Value, json};
use std::sync::Arc;

fn file(columns: Value, mut options: Value) -> TableSpec {
    let time = json!({"name": "__time", "type": "timestamp"});
    options["name"] = "t".into();
    options["columns"] = [&[time], &columns.as_array().unwrap()[..]].concat().into();
    TableSpec::from_json(&options.to_string()).unwrap()
}

struct Rig(Catalog);

impl Rig {
    fn new(options: Value) -> Self {
        let mut rig = Self(Catalog::default());
        let spec = file(json!([{"name": "tenant", "type": "long"}, {"name": "cost", "type": "long"}]), options);
        rig.commit(Op::CreateTable(spec.into())).unwrap();
        rig
    }

    fn commit(&mut self, op: Op) -> Result<(), Refusal> {
        let mut draft = Draft::new(&self.0, 0, 0);
        draft.add([op])?;
        self.0 = draft.catalog().clone();
        Ok(())
    }

    fn table(&self) -> &Table {
        self.0.table("t").unwrap()
    }

    fn update(&mut self, columns: Value, options: Value) -> Result<(), Refusal> {
        let spec = file(columns, options).succeeding(Some(&self.table().spec)).unwrap();
        self.commit(Op::Table(self.table().id, TableOp::Update(spec.into())))
    }

    fn is_null(&self, column: &str) -> Filter {
        Filter::IsNull(self.table().spec.columns.find(column).unwrap().value())
    }

    fn grant(&mut self, filter: Filter) -> Result<(), Refusal> {
        let grant = Grant { rights: vec![Right::Read], rows: Some(("tenant IS NULL".into(), filter)) };
        self.commit(Op::User("u".into(), UserOp::Grant(Some(self.table().id), Some(grant))))
    }

    fn purgeable(&self) -> Vec<&str> {
        self.table().purgeable_columns().into_iter().map(|it| it.name.as_str()).collect()
    }
}

#[test]
fn no_row_filter_is_left_reading_a_column_that_new_rows_lack() {
    let mut rig = Rig::new(json!({}));
    rig.commit(Op::User("u".into(), UserOp::Create([0; 32]))).unwrap();
    let (stale, widened) = (rig.is_null("tenant"), json!([{"name": "tenant", "type": "double"}]));
    rig.update(widened, json!({})).unwrap();
    assert!(matches!(rig.grant(stale.clone()), Err(Refusal::Stale(_))));
    let deletion = TableOp::Delete { interval: Interval::ALL, filter: stale, probe: None };
    assert!(matches!(rig.commit(Op::Table(rig.table().id, deletion)), Err(Refusal::Stale(_))));

    rig.grant(rig.is_null("tenant")).unwrap();
    for columns in [json!([]), json!([{"name": "tenant", "type": "string"}])] {
        let refusal = rig.update(columns, json!({})).unwrap_err().to_string();
        assert!(refusal.contains("a user's row filter reads a column") && !refusal.contains("user u"), "{refusal}");
    }
    rig.update(json!([{"name": "owner", "type": "double", "was": "tenant"}]), json!({})).unwrap();
}

#[test]
fn a_dropped_column_is_purged_once_no_deletion_needs_it() {
    let mut rig = Rig::new(json!({}));
    let deletion = TableOp::Delete { interval: Interval::ALL, filter: rig.is_null("tenant"), probe: None };
    rig.commit(Op::Table(rig.table().id, deletion)).unwrap();
    rig.update(json!([]), json!({})).unwrap();
    assert_eq!(rig.purgeable(), ["cost"]);
    rig.commit(Op::Table(rig.table().id, TableOp::Tidy)).unwrap();
    assert_eq!(rig.purgeable(), ["tenant", "cost"]);
}

#[test]
fn a_rename_keeps_the_files_layout_and_summaries() {
    let design = |name: &str| json!({"sort_by": [name], "samples": {"distinct": [name]}, "summaries": [{"by": [name], "aggregates": ["SUM(cost)"]}]});
    let mut rig = Rig::new(design("tenant"));
    let before = rig.table().physical.clone();
    let renamed = json!([{"name": "owner", "type": "long", "was": "tenant"}, {"name": "cost", "type": "long"}]);
    rig.update(renamed, design("owner")).unwrap();
    let (after, spec) = (&rig.table().physical, &rig.table().spec);
    assert_eq!(
        (&after.summaries, &after.samples, &after.layouts),
        (&before.summaries, &before.samples, &before.layouts)
    );
    assert_eq!(spec.as_file().sort_by, ["owner"]);
    let declared = spec.columns.declared_summary(&after.summaries[0].definition).unwrap();
    assert_eq!(DeclaredSummary::of(&declared).by, ["owner"]);
}

#[test]
fn a_change_of_columns_abandons_the_loads_that_are_under_way_and_no_other_update_does() {
    let (mut rig, load) = (Rig::new(json!({})), LoadId(1));
    rig.commit(Op::Table(rig.table().id, TableOp::BeginLoad { load, replace: None })).unwrap();
    let mut columns = json!([{"name": "tenant", "type": "long"}, {"name": "cost", "type": "long"}]);
    rig.update(columns.clone(), json!({"sort_by": ["tenant"], "source": {"partitions": 8}})).unwrap();
    assert!(rig.table().loads.contains_key(&load));
    columns[1]["from"] = "spend".into();
    rig.update(columns, json!({"source": {"partitions": 8}})).unwrap();
    assert!(rig.commit(Op::Table(rig.table().id, TableOp::FinishLoad { load, files: 0 })).is_err());
}

#[test]
fn a_table_gets_the_new_decoding_when_the_upgrade_is_finished_and_its_tail_keeps_the_old() {
    let mut rig = Rig::new(json!({}));
    assert_eq!(rig.table().spec.decoding, Decoding::NEWEST);
    rig.0.format = Format::V0_3;
    rig.update(json!([]), json!({})).unwrap();
    assert_eq!(rig.table().spec.decoding, Decoding::V0_3);
    let id = rig.table().id;
    Arc::make_mut(&mut Arc::make_mut(rig.0.tables.get_mut(&id).unwrap()).tails[0]).saved = Offset(5);
    let epoch = rig.table().tails[0].epoch;

    rig.commit(Op::FinishUpgrade(Format::V0_3_1)).unwrap();
    let Table { spec, physical, earlier_definitions, tails, .. } = rig.table();
    assert_eq!([spec.decoding, physical.spec.decoding], [Decoding::V0_3_1; 2]);
    assert_eq!((earlier_definitions[0].spec.decoding, earlier_definitions[0].until[0]), (Decoding::V0_3, Offset(5)));
    assert!(tails[0].epoch > epoch, "a checkpoint that was made by the old decoding must not be committed");
}

#[test]
fn a_drop_checks_its_revision() {
    let mut rig = Rig::new(json!({}));
    let drop = |rig: &Rig| Op::DropTableIfUnchanged { table: rig.table().id, declared_at: rig.table().declared_at };
    let stale = drop(&rig);
    rig.update(json!([{"name": "cost", "type": "long"}]), json!({})).unwrap();
    assert!(matches!(rig.commit(stale), Err(Refusal::Stale(_))));
    rig.commit(drop(&rig)).unwrap();
    assert!(rig.0.tables.is_empty());
}

/// A table of this format whose `cost` has been a long, a double and a string, and which has a summary by it.
fn widened_twice(format: Format) -> Rig {
    let mut rig = Rig::new(json!({}));
    rig.0.format = format;
    for kind in ["long", "double", "string"] {
        rig.update(json!([{"name": "cost", "type": kind}]), by_cost()).unwrap();
    }
    rig
}

fn by_cost() -> Value {
    json!({"summaries": [{"by": ["cost"], "aggregates": ["COUNT(*)"]}]})
}

fn cost(rig: &Rig) -> Expr {
    rig.table().spec.columns.find("cost").unwrap().value()
}

#[test]
fn a_column_that_an_earlier_release_widened_twice_keeps_the_expression_that_its_rolled_up_days_have() {
    let widened = |format| {
        let mut rig = widened_twice(format);
        let (id, before, summaries) = (rig.table().id, cost(&rig), rig.table().physical.summaries.clone());
        let closing = Arc::make_mut(&mut Arc::make_mut(rig.0.tables.get_mut(&id).unwrap()).closing);
        closing.closed.push(ClosedDays { days: Interval::new(0, DAY).into(), summaries });
        rig.commit(Op::FinishUpgrade(Format::V0_3_1)).unwrap();
        assert_eq!(cost(&rig), before);
        rig.update(json!([{"name": "cost", "type": "string"}]), by_cost()).unwrap();
        assert_eq!(cost(&rig), before);
        format!("{before:?}").contains("ToDouble")
    };
    assert_eq!([Format::V0_3, Format::V0_3_1].map(widened), [false, true]);
}

#[test]
fn without_rolled_up_days_such_a_column_and_its_summaries_are_cast_in_steps_once_the_upgrade_is_finished() {
    let (mut rig, in_steps) = (widened_twice(Format::V0_3), cost(&widened_twice(Format::V0_3_1)));
    let of_nulls = |value| Arc::new(Summary::groups(Filter::IsNull(value), Vec::new(), []));
    let mut spec = TableSpec::clone(&rig.table().spec);
    let (aggregates, condition) = (vec!["COUNT(*)".into()], Some("cost IS NULL".into()));
    spec.summaries.push(DeclaredSummary {
        aggregates,
        condition,
        compiled: Some(of_nulls(cost(&rig))),
        ..Default::default()
    });
    rig.commit(Op::Table(rig.table().id, TableOp::Update(spec.into()))).unwrap();
    rig.commit(Op::FinishUpgrade(Format::V0_3)).unwrap();
    assert_ne!(cost(&rig), in_steps);

    rig.commit(Op::FinishUpgrade(Format::V0_3_1)).unwrap();
    let summaries = &rig.table().physical.summaries;
    assert_eq!([&cost(&rig), &summaries[0].definition.keys()[0]], [&in_steps; 2]);
    assert_eq!(summaries[1].definition, of_nulls(in_steps));
}

#[test]
fn such_a_column_keeps_its_values_if_a_row_filter_reads_it() {
    let mut rig = widened_twice(Format::V0_3);
    rig.commit(Op::User("u".into(), UserOp::Create([0; 32]))).unwrap();
    rig.grant(rig.is_null("cost")).unwrap();
    let before = cost(&rig);
    rig.commit(Op::FinishUpgrade(Format::V0_3_1)).unwrap();
    assert_eq!(cost(&rig), before);
}
