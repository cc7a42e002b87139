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
    pub async fn compile_formulas(&self, mut spec: TableSpec) -> Result<TableSpec, QueryError> {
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
            let value = self.compile_formula(text, column.kind, &table, &place).await?;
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
                let filter = self.untrusted_filter(text, &table).await.map_err(|it| located(it, "source.where"))?;
                let condition = Expr::condition(filter);
                count(&condition, "source.where")?;
                in_order(computed, condition)
            }
            None => computed,
        };
        Ok(spec)
    }

    /// Gives each compiled formula of `spec` the expression that `current` has for the same text over the same types. An
    /// earlier release may have compiled that text otherwise, and an update of something else must not change its meaning.
    pub fn keep_earlier_formulas(spec: &mut TableSpec, current: &TableSpec) {
        let kind =
            |table: &TableSpec, name: &str| Some(table.columns.declared().iter().find(|it| it.name == name)?.kind);
        let has_same_inputs =
            |formula: &Formula| columns_in(&formula.value).iter().all(|name| kind(spec, name) == kind(current, name));
        let text = |table: &TableSpec, formula: &Formula| match &formula.column {
            Some(name) => table.columns.declared().iter().find(|it| it.name == *name)?.sql.clone(),
            None => table.source.condition.clone(),
        };
        let kept = spec.formulas.iter().map(|new| {
            let is_unchanged = text(spec, new) == text(current, new) && has_same_inputs(new);
            let stored = current.formulas.iter().find(|stored| stored.column == new.column);
            stored.filter(|stored| is_unchanged && has_same_inputs(stored)).unwrap_or(new).clone()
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
        if found.stored() != kind.stored() && !(found.is_number() && kind.is_number()) {
            return Err(QueryError::Invalid(format!(
                "{place}: it gives a {found} where a {kind} is needed; add a CAST"
            )));
        }
        Ok(value)
    }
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
