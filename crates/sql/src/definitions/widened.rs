//! Lets a stored condition call of a widened column what it may call of any other column.
//!
//! Such a column is read as a `CASE` of its stored columns, so [`kernel::call`] takes it for a computed string. That stays so in
//! queries, since summaries are found by what a text compiles to.

use crate::functions::kernel;
use baton_types::{
    TableSpec,
    scan::{Expr, Filter},
};

/// The same condition, marked as unable to fail if only the table's widened columns made it seem otherwise.
pub fn judged_as_columns(condition: Filter, table: &TableSpec) -> Filter {
    let widened = table.columns.queryable().filter(|column| column.stored_as.len() > 1);
    let widened = Widened(widened.map(|column| (column.value(), Expr::Column(column.column()))).collect());
    let judged = (!widened.0.is_empty() && condition.can_fail()).then(|| widened.filter(&condition));
    judged.flatten().filter(|it| !it.can_fail()).unwrap_or(condition)
}

/// What is read for each widened column, and that column as it is declared.
struct Widened(Vec<(Expr, Expr)>);

impl Widened {
    fn filter(&self, condition: &Filter) -> Option<Filter> {
        condition.map_children(&mut |it| self.value(it), &mut |it| self.filter(it))
    }

    fn value(&self, value: &Expr) -> Option<Expr> {
        let mut value = value.map_children(&mut |it| self.value(it), &mut |it| self.filter(it))?;
        if let Expr::Call(call) = &mut value {
            let declared = |read: &Expr| self.0.iter().find(|it| it.0 == *read).map_or(read, |it| &it.1).clone();
            let arguments = call.arguments.iter().map(declared).collect();
            call.can_fail &= kernel::call(&call.name, arguments, call.kind, call.zone).can_fail();
        }
        Some(value)
    }
}
