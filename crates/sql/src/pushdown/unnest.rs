//! `UNNEST` over a table. The scan gives each array whole, and its elements are taken out above the scan.
//!
//! An aggregate is then [regrouped](super::regroup): the scan groups by the array, so that a node sends each distinct
//! array once, and the groups are unnested and grouped again.

use super::{OperatorChain, Translator, column, translate::literal};
use crate::{functions::kernel, pushdown::template::Condition, typing::nested::lists};
use baton_types::{
    ColumnType, Value, json,
    scan::{self, Filter},
};
use datafusion::{
    common::{Column, UnnestOptions},
    error::Result,
    logical_expr::{BinaryExpr, Expr, LogicalPlanBuilder, Operator, Unnest, lit, utils::split_binary},
};

/// The name of the column for an unnested array's elements. It cannot clash, since no table's column has brackets in
/// its name.
fn element_name(place: usize) -> String {
    format!("(element {place})")
}

/// Which of [`OperatorChain::unnested`] this column has the elements of.
pub fn element_place(column: &Column) -> Option<usize> {
    column.name.strip_prefix("(element ")?.strip_suffix(')')?.parse().ok()
}

impl OperatorChain {
    /// Adds an `UNNEST` of one array to the chain, or returns `None` if it cannot be pushed down.
    pub(super) fn unnest(&mut self, unnest: &Unnest) -> Option<()> {
        let [(place, ref list)] = unnest.list_type_columns[..] else { return None };
        if list.depth != 1 || unnest.options.null_handling != without_nulls().null_handling {
            return None;
        }
        let Expr::ScalarFunction(mut list) = self.columns[place].clone() else { return None };
        let (text, _) = lists::listed(&self.columns[place])?;
        // Rows without elements are dropped first, so that nothing is computed for them and none counts towards a limit.
        let has_elements = self.condition(&text.clone().not_eq(lit("[]")))?;
        list.args = vec![self.outputs.value(Translator(&self.table).value(text)?)];
        self.conditions.push(has_elements);
        self.columns[place] = column(element_name(self.unnested.len()));
        self.unnested.push(Expr::ScalarFunction(list));
        Some(())
    }

    /// If `predicate` requires an unnested element to be one of a few values, returns the condition that its array
    /// contains one of them. The scan can check that, and so drop rows before they are unnested.
    pub(super) fn condition_on_array(&self, predicate: &Expr) -> Option<Condition> {
        let (mut element, mut wanted) = (None, Vec::new());
        for choice in split_binary(predicate, Operator::Or) {
            let (tested, list) = match choice {
                Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
                    (left, std::slice::from_ref(&**right))
                }
                Expr::InList(it) if !it.negated => (&it.expr, &it.list[..]),
                _ => return None,
            };
            if *element.get_or_insert(tested) != tested {
                return None;
            }
            wanted.extend(list.iter().map(|value| literal(value).map(|value| json::of_scalar(&value))));
        }
        let (output, kind) = lists::listed(&self.unnested[element_place(element?.try_as_col()?)?])?;
        let array = (0..).zip(&self.outputs.values).find(|(place, _)| super::output(*place) == *output)?.1;
        let wanted = json::array(wanted.into_iter().collect::<Option<Vec<_>>>()?);
        (kind != ColumnType::Json).then(|| Condition::Fixed(overlaps(array.clone(), wanted)))
    }
}

fn overlaps(array: scan::Expr, wanted: String) -> Filter {
    let wanted = scan::Expr::Literal(Value::String(wanted), ColumnType::String);
    Filter::In(
        kernel::call("array_overlap", vec![array, wanted], ColumnType::Boolean, None),
        vec![Value::Boolean(true)],
    )
}

fn without_nulls() -> UnnestOptions {
    UnnestOptions::new().with_preserve_nulls(false)
}

/// Adds a column for the elements of each list, with a row for each combination of them.
pub fn above(scan: LogicalPlanBuilder, lists: Vec<Expr>) -> Result<LogicalPlanBuilder> {
    lists.into_iter().enumerate().try_fold(scan, |rows, (place, list)| {
        let columns: Vec<_> = rows.schema().columns().into_iter().map(Expr::Column).collect();
        let name = element_name(place);
        rows.project(columns.into_iter().chain([list.alias(&name)]))?
            .unnest_column_with_options(Column::new_unqualified(name), without_nulls())
    })
}
