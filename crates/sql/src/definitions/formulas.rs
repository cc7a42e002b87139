//! Compiles a table file's `as` and `where`, which ingesters then evaluate without planning anything.

use crate::Engine;
use baton_types::{
    Column, ColumnType, QueryError, TIME, TableSpec, format,
    scan::Expr,
    shaping::{DeclaredColumn, Formula},
};
use std::{collections::BTreeSet, sync::Arc};

/// The limit on a table's compiled formulas together, when they are encoded. A short text can be folded to a long constant.
pub const MAX_FORMULA_BYTES: usize = 1 << 20;

impl Engine {
    /// Returns `spec` with its [`TableSpec::formulas`] compiled from the SQL of its computed columns and its filter.
    pub async fn compile_formulas(&self, spec: TableSpec) -> Result<TableSpec, QueryError> {
        self.compile_formulas_after(spec, None).await
    }

    /// [`Self::compile_formulas`] for an update of `current`. A text that is unchanged keeps its formula, also if it is
    /// refused now.
    pub async fn compile_formulas_after(
        &self,
        mut spec: TableSpec,
        current: Option<&TableSpec>,
    ) -> Result<TableSpec, QueryError> {
        let stored = |column: Option<&String>| Some(unchanged(column, &spec, current?)?.value.clone());
        let declared = spec.columns.declared();
        let columns = declared.iter().map(DeclaredColumn::column).collect();
        let table = Arc::new(TableSpec { columns, ..spec.clone() });
        let (mut computed, mut bytes) = (Vec::new(), 0);
        let mut count = |value: &Expr, place: &str| {
            bytes += format::encode(value).len();
            if bytes > MAX_FORMULA_BYTES {
                return Err(QueryError::Invalid(format!(
                    "{place}: with this, the table's compiled SQL has over {MAX_FORMULA_BYTES} bytes; use shorter constants"
                )));
            }
            Ok(())
        };
        for (i, column) in declared.iter().enumerate() {
            let Some(text) = &column.sql else { continue };
            let place = format!("columns[{i}].as");
            let value = match self.compile_formula(text, column.kind, &table, &place).await {
                Err(refusal @ QueryError::Invalid(_)) => {
                    stored(Some(&column.name)).filter(|it| fits(it.kind(), column.kind)).ok_or(refusal)?
                }
                compiled => compiled?,
            };
            count(&value, &place)?;
            let needed = columns_in(&value);
            if let Some(later) = declared[i + 1..].iter().find(|it| it.sql.is_some() && needed.contains(&it.name)) {
                let name = &later.name;
                return Err(QueryError::Invalid(format!("{place}: {name} is computed later; put that column first")));
            }
            computed.push(Formula { column: Some(column.name.clone()), value });
        }
        spec.formulas = match &spec.source.condition {
            Some(text) => {
                let condition =
                    match self.untrusted_filter(text, &table).await.map_err(|it| located(it, "source.where")) {
                        Err(refusal @ QueryError::Invalid(_)) => stored(None).ok_or(refusal)?,
                        filter => Expr::condition(filter?),
                    };
                count(&condition, "source.where")?;
                in_order(computed, condition)
            }
            None => computed,
        };
        if let Some(current) = current {
            Self::keep_earlier_formulas(&mut spec, current);
        }
        if let Some(text) = &spec.deleted {
            let filter =
                self.untrusted_filter(text, &Arc::new(spec.clone())).await.map_err(|it| located(it, "deleted"))?;
            // As for a formula, an unchanged text over the same columns keeps its meaning.
            let earlier = current.filter(|it| it.deleted == spec.deleted).and_then(|it| it.deleted_filter.clone());
            spec.deleted_filter = earlier.filter(|it| it.columns() == filter.columns()).or(Some(Arc::new(filter)));
        }
        Ok(spec)
    }

    /// Gives each compiled formula of `spec` the expression that `current` has for the same text over the same types. An
    /// earlier release may have compiled that text otherwise, and an update of something else must not change its meaning.
    pub fn keep_earlier_formulas(spec: &mut TableSpec, current: &TableSpec) {
        let kept = spec.formulas.iter().map(|new| {
            let stored = unchanged(new.column.as_ref(), spec, current);
            let value = stored.filter(|_| has_same_inputs(new, spec, current)).unwrap_or(new).value.clone();
            Formula { column: new.column.clone(), value }
        });
        spec.formulas = kept.collect();
    }

    async fn compile_formula(
        &self,
        text: &str,
        kind: ColumnType,
        table: &Arc<TableSpec>,
        place: &str,
    ) -> Result<Expr, QueryError> {
        let value = self.untrusted_value(text, table).await.map_err(|error| located(error, place))?;
        let found = value.kind();
        if !fits(found, kind) {
            return Err(QueryError::Invalid(format!(
                "{place}: it gives a {found} where a {kind} is needed; add a CAST"
            )));
        }
        Ok(value)
    }
}

/// Whether a column of the type `wanted` takes what a formula of the type `found` gives.
fn fits(found: ColumnType, wanted: ColumnType) -> bool {
    found.stored() == wanted.stored() || (found.is_number() && wanted.is_number())
}

fn has_same_inputs(formula: &Formula, spec: &TableSpec, current: &TableSpec) -> bool {
    let kind = |table: &TableSpec, name: &str| Some(table.columns.declared().iter().find(|it| it.name == name)?.kind);
    columns_in(&formula.value).iter().all(|name| kind(spec, name) == kind(current, name))
}

/// The formula that `current` has for a column, under whatever name, or else for its filter, if `spec` has the same text over
/// the same types.
fn unchanged<'a>(column: Option<&String>, spec: &TableSpec, current: &'a TableSpec) -> Option<&'a Formula> {
    let (former_name, has_same_text) = match column {
        Some(name) => {
            let column = spec.columns.declared().iter().find(|it| it.name == *name)?;
            let former = spec.predecessor(column, current)?;
            (Some(&former.name), former.sql == column.sql)
        }
        None => (None, spec.source.condition == current.source.condition),
    };
    let stored = current.formulas.iter().find(|stored| stored.column.as_ref() == former_name);
    stored.filter(|stored| has_same_text && has_same_inputs(stored, spec, current))
}

/// Says where in the table file the SQL is, if the error is that SQL's fault.
fn located(error: QueryError, place: &str) -> QueryError {
    match error {
        QueryError::Syntax(why) | QueryError::Invalid(why) | QueryError::Unsupported(why) => {
            QueryError::Invalid(format!("{place}: {why}"))
        }
        other => other,
    }
}

fn columns_in(value: &Expr) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    value.for_each_input(&mut |input| _ = names.insert(input.as_column().map_or(TIME, |it: &Column| &it.name).into()));
    names
}

/// Orders the formulas so that the filter runs right after the computed columns that it needs. The other columns are
/// then computed only for rows that pass, so `"where": "n > 0"` keeps `"as": "total / n"` from dividing by zero.
fn in_order(computed: Vec<Formula>, condition: Expr) -> Vec<Formula> {
    let mut needed = columns_in(&condition);
    let is_in = |needed: &BTreeSet<String>, formula: &Formula| formula.column.iter().any(|it| needed.contains(it));
    for formula in computed.iter().rev() {
        if is_in(&needed, formula) {
            needed.extend(columns_in(&formula.value));
        }
    }
    let (before, after): (Vec<_>, Vec<_>) = computed.into_iter().partition(|formula| is_in(&needed, formula));
    [before, vec![Formula { column: None, value: condition }], after].concat()
}
