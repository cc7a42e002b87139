//! Makes each expression that a table's summaries keep a function of SQL, such as `KEPT_9F3A21C07B5D4E68("day")`.
//!
//! A summary is found by its expressions, and one that has outlived its raw rows cannot be built again. If the text that it
//! was made from compiles to something else in a later release, such a call still reads it. So the planner needs no memory of
//! earlier releases. See journal/one-meaning.md.

use crate::error::unsupported;
use baton_types::{
    Column, ColumnType, Snapshot, Summary, TIME, TableSpec, Value, format,
    scan::{self, Call, Filter, Output, Scan},
};
use datafusion::{
    arrow::datatypes::DataType,
    error::Result,
    logical_expr::{ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility},
};
use std::{cell::RefCell, sync::Arc};

/// A key of a summary, or an argument or a condition in it, as a function of the columns that it reads.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Kept {
    /// Made from a hash of `body`, so it outlasts the renaming of a column.
    name: String,
    /// Named by their places, but for `__time`.
    parameters: Vec<Column>,
    body: scan::Expr,
    signature: Signature,
}

impl Kept {
    pub const PREFIX: &str = "kept_";

    /// The function for `value`, and the columns for which it gives that value.
    fn new(value: &scan::Expr) -> (Self, Vec<Column>) {
        let mut inputs = Vec::new();
        value.for_each_input(&mut |input| {
            let time = Column { name: TIME.into(), kind: ColumnType::Timestamp };
            crate::pushdown::place_in(&mut inputs, input.as_column().cloned().unwrap_or(time));
        });
        let parameter = |(place, it): (usize, &Column)| match it.name == TIME {
            true => it.clone(),
            false => Scan::result_column(place, it.kind),
        };
        let parameters: Vec<_> = inputs.iter().enumerate().map(parameter).collect();
        let values: Vec<_> = parameters.iter().cloned().map(scan::Expr::Column).collect();
        let body = Substitution(&inputs, &values).value(value).expect("each column is among the inputs");
        let name = format!("{}{:016x}", Self::PREFIX, format::stable_hash(&body));
        (Self { name, signature: Signature::any(inputs.len(), Volatility::Immutable), parameters, body }, inputs)
    }

    /// The function of this name, if a summary of one of the tables has it.
    pub fn find(name: &str, tables: &[Arc<TableSpec>], snapshot: &dyn Snapshot) -> Option<Arc<ScalarUDF>> {
        let in_table = |table: &Arc<TableSpec>| {
            let summaries = snapshot.kept_summaries(&table.name);
            let named = summaries.iter().flat_map(parts).filter_map(|it| table.columns.declared_summary(&it));
            named.flat_map(|it| with_calls(&it).1).find(|it| it.name == name)
        };
        name.starts_with(Self::PREFIX).then(|| tables.iter().find_map(in_table))?.map(|it| Arc::new(it.into()))
    }

    /// The function that `expr` calls, if it is one of these.
    pub fn of(expr: &Expr) -> Option<&Self> {
        let Expr::ScalarFunction(call) = expr else { return None };
        call.func.inner().downcast_ref()
    }

    /// What a scan computes for a call. Each argument must be a column of the type that the summary read.
    pub fn apply(&self, arguments: &[Expr], table: &TableSpec) -> Option<scan::Expr> {
        let value = |(argument, parameter): (&Expr, &Column)| {
            let column = table.columns.find(&argument.try_as_col()?.name)?;
            (column.kind == parameter.kind && (parameter.name != TIME || column.name == TIME)).then(|| column.value())
        };
        let values = arguments.iter().zip(&self.parameters).map(value).collect::<Option<Vec<_>>>()?;
        table.columns.with_stored_texts(&Substitution(&self.parameters, &values).value(&self.body)?)
    }
}

impl ScalarUDFImpl for Kept {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.body.kind().arrow())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let name = self.name.to_uppercase();
        Err(unsupported(format!("{name} takes only columns like those of its summary, below any join or window")))
    }
}

/// A summary for each key, each aggregate and each condition of `summary`, which has only that.
pub fn parts(summary: &Arc<Summary>) -> Vec<Summary> {
    let keys = summary.keys().iter().map(|it| Summary::groups(Filter::TRUE, vec![it.clone()], []));
    let aggregates = summary.aggregates().iter().map(|it| Summary::groups(Filter::TRUE, Vec::new(), [it.clone()]));
    let conditions = summary.filter.conjuncts().into_iter().map(|it| Summary::groups(it.clone(), Vec::new(), []));
    keys.chain(aggregates).chain(conditions).collect()
}

/// A summary of groups in terms of calls of [`Kept`] functions, for its text, and those functions.
pub fn with_calls(summary: &Summary) -> (Summary, Vec<Kept>) {
    let functions = RefCell::new(Vec::new());
    let value = |value: &scan::Expr| {
        let (function, inputs) = Kept::new(value);
        let (name, arguments) = (function.name.clone(), inputs.into_iter().map(scan::Expr::Column).collect());
        functions.borrow_mut().push(function);
        scan::Expr::Call(Box::new(Call::new(name, arguments, value.kind(), false)))
    };
    let condition = |filter: &Filter| {
        let holds = |it: &Filter| Filter::In(value(&scan::Expr::condition(it.clone())), vec![Value::Boolean(true)]);
        crate::pushdown::template::all(filter.conjuncts().into_iter().map(holds))
    };
    let output = Output::Groups { keys: summary.keys().to_vec(), aggregates: summary.aggregates().to_vec() };
    let scan = Scan { output, ..Scan::count(summary.filter.clone()) };
    let Some(Scan { filter, output: Output::Groups { keys, aggregates }, .. }) =
        scan.map_children(&mut |it| Some(value(it)), &mut |it| Some(condition(it)))
    else {
        unreachable!("each part has a replacement")
    };
    (Summary::groups(filter, keys, aggregates), functions.take())
}

/// Columns, and the values that take their places. The methods give `None` for any other column.
#[derive(Clone, Copy)]
struct Substitution<'a>(&'a [Column], &'a [scan::Expr]);

impl Substitution<'_> {
    fn value(self, value: &scan::Expr) -> Option<scan::Expr> {
        match value {
            scan::Expr::Column(column) => self.1.get(self.0.iter().position(|it| it == column)?).cloned(),
            _ => value.map_children(&mut |it| self.value(it), &mut |it| self.filter(it)),
        }
    }

    fn filter(self, filter: &Filter) -> Option<Filter> {
        filter.map_children(&mut |it| self.value(it), &mut |it| self.filter(it))
    }
}
