//! `REPLACE` and `DELETE`. Their conditions are planned as a query's, so they mean what they mean there.

use super::{
    Changed, Prepared, Statement,
    columns::{self, Mapping},
    fine_times::FineTimes,
    invalid, nothing_done,
    syntax::rows_where,
};
use crate::{ApiError, Caller, Code, Query, deletion};
use baton_catalog::{Op, Replace, Table, TableOp};
use baton_sql::{Dialect, Inspection, Options, Parameter};
use baton_types::{
    Column, Format, Interval, Intervals, TIME, TableSpec, Value,
    scan::{Expr, Filter},
};
use std::ops::Bound;

/// How often a `REPLACE` takes a new version, if its table changes in the moment before its load has begun.
const MAX_STARTS: usize = 5;

impl Statement<'_> {
    /// Plans a query that [`rows_where`] has made. It is not listed by its text, which may name a value that is to be erased.
    async fn inspect(&self, text: &str, parameters: &[Parameter]) -> Result<Inspection, ApiError> {
        let Self { service, query, .. } = self;
        // A stored condition must not fail on any row.
        let dialect = Dialect { has_unchecked_decimals: true, ..query.dialect };
        let options = Options { time_zone: query.time_zone, dialect, ..Options::default() };
        let listed = Query::new(query.by, "the condition of a statement");
        Ok(service.run(&listed, |snapshot| service.engine.inspect(text, parameters, options, snapshot)).await?.value)
    }

    pub(super) async fn delete(&self, caller: &Caller, table: &Table) -> Result<Prepared, ApiError> {
        let selection = self.inspect(self.query.text, self.parameters).await?.selection;
        let (time, filter) = selection.ok_or_else(|| {
            Code::Unsupported.because(
                "DELETE takes only a condition that can run where the data is; use comparisons, IN, LIKE, AND, OR and NOT on \
                 the table's own columns",
            )
        })?;
        if time.is_empty() {
            return Ok(nothing_done("no row can match the condition".into()));
        }
        let (interval, filter) = within_one_interval(&time, filter, &table.spec);
        deletion::check_any(&caller.catalog, table, interval, &filter)?;
        deletion::check_rolled_up_days(table, interval, &filter)?;
        let counting =
            self.service.count_stored((self.query.by, "the count for a DELETE"), table, time, filter.clone());
        let (counted, probe) = tokio::join!(counting, self.service.broker.probe(table.id, interval, &filter));
        let changed = match counted {
            Ok(rows) => Changed { rows: rows as u64, ..Changed::default() },
            // Deleting rows that cannot be read is the way to recover from their loss.
            Err(error) if matches!(error.code, Code::MissingData | Code::RowsGone) => {
                Changed { note: Some(format!("the rows were not counted: {}", error.message)), ..Changed::default() }
            }
            Err(error) => return Err(error),
        };
        Ok(Prepared { op: Some(Op::Table(table.id, TableOp::Delete { interval, filter, probe })), changed, load: None })
    }

    /// The interval that the condition of `OVERWRITE WHERE` stands for.
    async fn overwritten(&self, condition: &str) -> Result<Interval, ApiError> {
        let Inspection { selection, variation, .. } =
            self.inspect(&rows_where(&self.change.name, None, condition), &[]).await?;
        if let Some(variation) = variation {
            return Err(invalid(format!("OVERWRITE WHERE needs fixed times, but {variation}")));
        }
        match selection {
            Some((time, filter)) if filter.is_true() && time.as_slice().len() == 1 => Ok(time.hull()),
            _ => Err(invalid(format!(
                "OVERWRITE WHERE must name one interval and nothing else, as in {TIME} >= TIMESTAMP '2027-01-09 10:00:00' AND \
                 {TIME} < TIMESTAMP '2027-01-09 11:00:00'"
            ))),
        }
    }

    pub(super) async fn replace(
        &self,
        caller: &Caller,
        table: &Table,
        condition: Option<&str>,
    ) -> Result<Prepared, ApiError> {
        if caller.catalog.format < Format::V0_5 {
            return Err(Code::Unsupported.because("REPLACE works only after `baton upgrade finish`"));
        }
        let interval = match condition {
            Some(condition) => self.overwritten(condition).await?,
            None => Interval::ALL,
        };
        let (spec, fine_times) = (&table.spec, FineTimes::of(&table.spec));
        let names = match &self.change.columns[..] {
            [] => self.describe().await?.schema.fields().iter().map(|field| field.name().clone()).collect(),
            listed => listed.to_vec(),
        };
        let mut starts = 0;
        let (load, rows) = loop {
            let rows = self.open_rows(caller, fine_times.places(&names, spec)?).await?;
            let read = rows.catalog();
            let same = read.tables.get(&table.id).filter(|it| it.declared_at == table.declared_at);
            let fence =
                same.ok_or_else(|| Code::Conflict.because("the table was dropped or changed meanwhile"))?.fence();
            let statement = self.service.registry.insert_of(&self.query);
            let replace = Replace { interval, read_at: read.version, fence, statement };
            starts += 1;
            match self.begin_load(|load| Op::Table(table.id, TableOp::BeginReplace { load, replace })).await {
                Err(refusal) if refusal.code == Code::Conflict && starts < MAX_STARTS => {}
                begun => break (begun?, rows),
            }
        };
        let mapping = |result: &_| {
            Mapping::new(&columns::inserted(result, &names, spec)?, spec, self.query.time_zone, fine_times)
        };
        let mut prepared = self.load(load, mapping, rows).await?;
        let notes = [prepared.changed.note.take(), note_on_nulls(&names, spec)];
        prepared.changed.note = notes.into_iter().flatten().reduce(|all, note| format!("{all}; {note}"));
        Ok(prepared)
    }
}

/// A correction that selects only some columns is most likely meant to keep the others, and can still be undone.
fn note_on_nulls(given: &[String], table: &TableSpec) -> Option<String> {
    let has_formula = |name: &String| table.formulas.iter().any(|it| it.column.as_ref() == Some(name));
    let names = table.columns.queryable().map(|column| &column.name);
    let nulls: Vec<_> = names.filter(|name| !given.contains(name) && !has_formula(name)).cloned().collect();
    (!nulls.is_empty())
        .then(|| format!("these columns were not given, and are null in the new rows: {}", nulls.join(", ")))
}

/// The same rows as a deletion names them: by one interval, and a filter that leaves out the gaps of `time`.
fn within_one_interval(time: &Intervals, filter: Filter, table: &TableSpec) -> (Interval, Filter) {
    let within = |column: &Column, Interval { from, to }| {
        Filter::Range(
            Expr::Column(column.clone()),
            Bound::Included(Value::Long(from)),
            Bound::Excluded(Value::Long(to)),
        )
    };
    match (time.as_slice(), table.column(TIME)) {
        ([_, _, ..], Some(column)) => {
            (time.hull(), Filter::Any(time.iter().map(|interval| within(column, interval)).collect()).and(filter))
        }
        _ => (time.hull(), filter),
    }
}
