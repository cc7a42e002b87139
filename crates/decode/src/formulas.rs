//! Evaluates a table's `as` and `where` over the staged rows, with the code that runs the same SQL in a scan.
//!
//! Many records are evaluated at once. If that fails they are halved, until the records that fail alone are found. Whatever
//! makes one record fail makes any batch with it fail, so a record's fate does not depend on its neighbours.

use crate::{
    cell::{Cell, Input, sketch},
    rejection::{Rejection, Result},
    stage::Stage,
    value::{MOST_ALLOWANCE_BYTES, Text, Value},
};
use arrow_array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, StringArray, TimestampMillisecondArray,
    cast::AsArray,
    types::{Float64Type, Int64Type, TimestampMillisecondType},
};
use baton_scan::EvaluationLimits;
use baton_types::{
    ColumnType, Grain, SpecError, TIME, convert, functions,
    scan::{Call, Expr, Filter, Scan},
    shaping::{DeclaredColumn, Formula},
};
use std::sync::Arc;

/// The limits on evaluating one formula over one batch, and so also over one record. They count work and not time, so
/// that a checkpoint which is rebuilt on a busier machine rejects the same records.
const LIMITS: EvaluationLimits =
    EvaluationLimits { worst_nanos: 2_000_000_000, steps: 500_000_000, bytes: 3 * MOST_ALLOWANCE_BYTES };

/// A table's formulas (each `as`, and the `where`), with their results for the staged rows.
pub struct Formulas {
    /// The formulas, in the order in which they are evaluated.
    formulas: Vec<BoundFormula>,
    /// The computed cells, by formula and then by staged row. The `where` computes none: it marks rows as filtered.
    results: Vec<Vec<Cell>>,
}

struct BoundFormula {
    /// The input whose value it computes, and that column's position in `Rows` if it is stored. `None` for the `where`.
    target: Option<(usize, Option<usize>)>,
    label: String,
    /// The expression. Its columns are made by [`Scan::result_column`] and refer to `operands` by position.
    value: Expr,
    operands: Vec<Operand>,
}

#[derive(PartialEq)]
struct Operand {
    value: Located,
    kind: ColumnType,
    /// If this is set, the value is the row's time, and the operand is the start of the bucket that holds it.
    bucket: Option<Grain>,
}

/// Where a column's value is, at some point of the evaluation.
#[derive(Clone, Copy, PartialEq)]
pub enum Located {
    Input(usize),
    Formula(usize),
}

impl Formulas {
    /// Resolves the column names in the formulas to inputs or to earlier formulas' results. `field_of` gives a column's
    /// position in `Rows`.
    pub fn bind(
        formulas: &[Formula],
        columns: &[DeclaredColumn],
        field_of: impl Fn(&DeclaredColumn) -> Option<usize>,
    ) -> std::result::Result<Self, SpecError> {
        let mut all = Self { formulas: Vec::new(), results: vec![Vec::new(); formulas.len()] };
        for Formula { column, value } in formulas {
            let label = column.clone().unwrap_or_else(|| "where".into());
            let unusable = |why: String| SpecError(format!("{label}: its SQL cannot be run: {why}"));
            let mut lacking = None;
            value.walk(&mut |part| {
                if let Expr::Call(call) = part {
                    lacking = lacking.take().or_else(|| functions::kernel(call).err());
                }
            });
            lacking.map_or(Ok(()), |error| Err(unusable(error.to_string())))?;
            let mut binder = Binder { formulas: &all, columns, operands: Vec::new() };
            let value = binder.expr(value).ok_or_else(|| unusable("it names an unknown column".into()))?;
            let input = column.as_ref().and_then(|name| columns.iter().position(|it| it.name == *name));
            let (target, operands) = (input.map(|input| (input, field_of(&columns[input]))), binder.operands);
            all.formulas.push(BoundFormula { target, label, value, operands });
        }
        Ok(all)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.formulas.is_empty()
    }

    /// Where the input's value is after all the formulas that have been bound.
    pub fn locate(&self, input: usize) -> Located {
        let computed = self.formulas.iter().position(|it| it.target.is_some_and(|(target, _)| target == input));
        computed.map_or(Located::Input(input), Located::Formula)
    }

    /// Whether some formula takes the input's value as it was read.
    pub fn read(&self, input: usize) -> bool {
        self.formulas.iter().flat_map(|it| &it.operands).any(|operand| operand.value == Located::Input(input))
    }

    #[inline]
    pub fn cell(&self, stage: &Stage, row: usize, value: Located) -> Cell {
        match value {
            Located::Input(input) => stage.cell(row, input),
            Located::Formula(formula) => self.results[formula][row],
        }
    }

    /// The row's computed cells that are stored, each with its position in `Rows`.
    #[inline]
    pub fn stored_cells(&self, row: usize) -> impl Iterator<Item = (usize, Cell)> {
        self.formulas.iter().zip(&self.results).filter_map(move |(it, cells)| Some((it.target?.1?, cells[row])))
    }

    /// Computes the staged rows' columns, filters the rows, and rejects the records for which that fails. Once
    /// `is_late`, the rest is left undone, and the staged rows must be discarded.
    pub fn apply<'r>(
        &mut self,
        stage: &mut Stage,
        inputs: &[Input],
        payload: &impl Fn(usize) -> &'r [u8],
        is_late: &dyn Fn() -> bool,
    ) {
        for (position, formula) in self.formulas.iter().enumerate() {
            let cells_of = |operand: &Operand| -> Vec<_> {
                (0..stage.rows.len()).map(|row| self.cell(stage, row, operand.value)).collect()
            };
            let operands: Vec<_> = formula.operands.iter().map(cells_of).collect();
            let mut results = vec![Cell::Null; stage.rows.len()];
            for (number, (operand, cells)) in formula.operands.iter().zip(&operands).enumerate() {
                let may_be_unused = stage.is_lazy
                    && is_null_if_it_uses(&formula.value, &Expr::Column(Scan::result_column(number, operand.kind)));
                for (row, cell) in cells.iter().enumerate() {
                    match cell {
                        Cell::Fault(_) if may_be_unused => results[row] = *cell,
                        Cell::Fault(fault) if stage.is_alive(row) => stage.reject(row, stage.faults[*fault].clone()),
                        _ => {}
                    }
                }
            }
            let rows: Vec<_> = (0..stage.rows.len()).filter(|row| stage.is_alive(*row)).collect();
            let target = formula.target.map(|(input, _)| &inputs[input]);
            Evaluation { formula, target, operands: &operands, payload, is_late, stage, results: &mut results }
                .run(&rows);
            self.results[position] = results;
        }
    }
}

/// Whether `value` is sure to be null wherever it uses an `operand` that is null. Any other result is then the same for every
/// value of that operand.
fn is_null_if_it_uses(value: &Expr, operand: &Expr) -> bool {
    let holds_for = |part: &Expr| is_null_if_it_uses(part, operand);
    let mut is_used = false;
    let mut note = |input: &Expr| is_used |= input == operand;
    let mut passes_null_on = true;
    match value {
        Expr::Column(_) => {}
        Expr::ToDouble(inner) => passes_null_on = holds_for(inner),
        Expr::Arithmetic(left, _, right) => passes_null_on = holds_for(left) && holds_for(right),
        Expr::Case(branches, otherwise) => {
            branches.iter().for_each(|(condition, _)| condition.for_each_input(&mut note));
            passes_null_on = branches.iter().all(|(_, then)| holds_for(then)) && holds_for(otherwise);
        }
        Expr::Call(call)
            if matches!(&*call.name, "coalesce" | Call::CAST | Call::TRY_CAST)
                && let Some((last, others)) = call.arguments.split_last() =>
        {
            others.iter().for_each(|it| it.for_each_input(&mut note));
            passes_null_on = holds_for(last);
        }
        _ => value.for_each_input(&mut note),
    }
    passes_null_on && !is_used
}

/// Replaces the columns in an expression by operands.
struct Binder<'a> {
    formulas: &'a Formulas,
    columns: &'a [DeclaredColumn],
    operands: Vec<Operand>,
}

impl Binder<'_> {
    fn expr(&mut self, expr: &Expr) -> Option<Expr> {
        let (name, bucket) = match expr {
            Expr::Column(column) => (column.name.as_str(), None),
            Expr::TimeFloor(grain) => (TIME, Some(grain.clone())),
            _ => {
                let this = std::cell::RefCell::new(self);
                return expr.map_children(&mut |it| this.borrow_mut().expr(it), &mut |it| this.borrow_mut().filter(it));
            }
        };
        let input = self.columns.iter().position(|column| column.name == name)?;
        let operand = Operand { value: self.formulas.locate(input), kind: self.columns[input].kind.stored(), bucket };
        let position = self.operands.iter().position(|it| *it == operand).unwrap_or(self.operands.len());
        let column = Scan::result_column(position, operand.kind);
        self.operands.extend((position == self.operands.len()).then_some(operand));
        Some(Expr::Column(column))
    }

    fn filter(&mut self, filter: &Filter) -> Option<Filter> {
        let this = std::cell::RefCell::new(self);
        filter.map_children(&mut |it| this.borrow_mut().expr(it), &mut |it| this.borrow_mut().filter(it))
    }
}

/// The evaluation of one formula over the staged rows.
struct Evaluation<'a, P> {
    formula: &'a BoundFormula,
    target: Option<&'a Input>,
    /// The operands' cells, by operand and then by staged row.
    operands: &'a [Vec<Cell>],
    payload: &'a P,
    is_late: &'a dyn Fn() -> bool,
    stage: &'a mut Stage,
    results: &'a mut [Cell],
}

impl<'r, P: Fn(usize) -> &'r [u8]> Evaluation<'_, P> {
    /// Evaluates the formula for `rows`. On an error it splits them in two between records and tries each half, until
    /// the failing records are found and rejected.
    fn run(&mut self, rows: &[usize]) {
        let (Some(&first), Some(&last)) = (rows.first(), rows.last()) else { return };
        if (self.is_late)() {
            return;
        }
        let operands = self.formula.operands.iter().zip(self.operands);
        let columns: Vec<_> = operands.map(|(it, cells)| (it.kind, self.array(it, cells, rows))).collect();
        let (first_record, last_record) = (self.stage.rows[first].record, self.stage.rows[last].record);
        match baton_scan::evaluate(&self.formula.value, &columns, rows.len(), LIMITS) {
            Ok(values) => {
                for (position, &row) in rows.iter().enumerate() {
                    if let Err(rejection) = self.keep(&values, position, row) {
                        self.fail(row, rejection);
                    }
                }
            }
            Err(_) if self.stage.spares_other_rows && first != last => {
                rows.chunks(rows.len().div_ceil(2)).for_each(|half| self.run(half));
            }
            Err(error) if first_record == last_record => self.fail(first, Rejection::new(error)),
            Err(_) => {
                let half =
                    rows.partition_point(|row| self.stage.rows[*row].record <= first_record.midpoint(last_record));
                self.run(&rows[..half]);
                self.run(&rows[half..]);
            }
        }
    }

    fn fail(&mut self, row: usize, rejection: Rejection) {
        let rejection = rejection.within(&self.formula.label);
        if self.stage.is_lazy {
            self.results[row] = Cell::Fault(self.stage.faults.len());
            self.stage.faults.push(rejection);
        } else {
            self.stage.reject(row, rejection);
        }
    }

    fn array(&self, operand: &Operand, cells: &[Cell], rows: &[usize]) -> ArrayRef {
        let longs = rows.iter().map(|row| if let Cell::Long(long) = cells[*row] { Some(long) } else { None });
        match operand.kind {
            ColumnType::Long => Arc::new(Int64Array::from_iter(longs)),
            ColumnType::Boolean => Arc::new(BooleanArray::from_iter(longs.map(|bit| Some(bit? == 1)))),
            ColumnType::Timestamp => {
                let floor = |time| operand.bucket.as_ref().map_or(time, |grain| grain.floor(time));
                Arc::new(TimestampMillisecondArray::from_iter(longs.map(|time| time.map(floor))))
            }
            ColumnType::Double => {
                let double = |row: &usize| if let Cell::Double(double) = cells[*row] { Some(double) } else { None };
                Arc::new(Float64Array::from_iter(rows.iter().map(double)))
            }
            _ => {
                let text = |&row: &usize| match cells[row] {
                    Cell::Text(it) => Some(it.as_str((self.payload)(self.stage.rows[row].record), &self.stage.scratch)),
                    _ => None,
                };
                Arc::new(StringArray::from_iter(rows.iter().map(text)))
            }
        }
    }

    /// Takes the value at `position` as the result for a row.
    fn keep(&mut self, values: &ArrayRef, position: usize, row: usize) -> Result<()> {
        let Some(target) = self.target else {
            self.stage.rows[row].is_filtered = values.is_null(position) || !values.as_boolean().value(position);
            return Ok(());
        };
        let long = || values.as_primitive::<Int64Type>().value(position);
        let double = || values.as_primitive::<Float64Type>().value(position);
        let kind = if target.is_twin { ColumnType::Long } else { target.kind };
        self.results[row] = match (self.formula.value.kind().stored(), kind) {
            _ if values.is_null(position) => return Ok(()),
            _ if target.is_twin && target.kind == ColumnType::Timestamp => {
                target.unless_rounded(Some(long())).map_or(Cell::Null, Cell::Long)
            }
            (ColumnType::Boolean, _) => Cell::Long(values.as_boolean().value(position).into()),
            (ColumnType::Long, ColumnType::Double) => Cell::Double(long() as f64),
            (ColumnType::Long, _) => Cell::Long(long()),
            (ColumnType::Double, ColumnType::Long) => {
                Cell::Long(convert::long(&convert::text_of_double(double())).map_err(Rejection::expected)?)
            }
            (ColumnType::Double, _) => Cell::Double(double()),
            (ColumnType::Timestamp, _) => {
                let time = values.as_primitive::<TimestampMillisecondType>().value(position);
                Cell::Long(target.checked_time(time).map_err(Rejection::expected)?)
            }
            (_, kind) => {
                let text = values.as_string::<i32>().value(position).as_bytes();
                self.stage.records[self.stage.rows[row].record].allowance.spend(text.len())?;
                match kind.sketch() {
                    Some(kind) => {
                        sketch(kind, Value::String(Text::in_record(0..text.len())), text, &mut self.stage.scratch)?
                    }
                    None if kind.is_nested() => target.of_json(text, &mut self.stage.scratch)?,
                    None => Cell::Text(Text::copied(text, &mut self.stage.scratch)),
                }
            }
        };
        Ok(())
    }
}
