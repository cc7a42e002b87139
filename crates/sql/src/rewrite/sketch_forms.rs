//! Decides which of a query's expressions over theta sketches and HLLs are computed with such sketches.
//!
//! The others become distinct counts, which are faster, are exact for intersections, and are what earlier releases' summaries
//! keep. Types decide, and the rewriter knows none. So a text that names a sketch is first resolved as a *probe*, in which each
//! value has its own text as a label.

use crate::{
    Dialect,
    functions::NAMED,
    parse::walk,
    typing::{Type, spelled},
};
use baton_types::{TableSpec, datasketch::SketchKind, scan::Function};
use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{Expr, LogicalPlan, utils::merge_schema},
    sql::sqlparser::ast,
};
use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

/// How the label of a value begins.
pub(super) const LABEL: &str = "sketched ";

#[derive(Default)]
pub struct SketchForms {
    pub(super) is_probe: bool,
    /// See [`Dialect::combines_sketches`].
    always: bool,
    /// The texts of the values that are sketches themselves.
    sketches: BTreeSet<String>,
    /// Those of the values of which a declared summary keeps a sketch.
    kept: BTreeSet<(SketchKind, String)>,
    /// See [`Dialect::counts_approximately`].
    pub(super) counts_approximately: bool,
}

impl SketchForms {
    /// For a text that [needs no probe](Self::needs_probe).
    pub fn plain(dialect: Dialect) -> Self {
        Self {
            always: dialect.combines_sketches,
            counts_approximately: dialect.counts_approximately,
            ..Self::default()
        }
    }

    pub fn probe() -> Self {
        Self { is_probe: true, ..Self::default() }
    }

    pub fn needs_probe(tree: &impl ast::Visit) -> bool {
        let has = |name: &str, part: &str| {
            name.as_bytes().windows(part.len()).any(|it| it.eq_ignore_ascii_case(part.as_bytes()))
        };
        let find = |term: &ast::Expr| match term {
            ast::Expr::Function(call)
                if let Some(name) = call.name.0.last().and_then(|it| it.as_ident())
                    && (has(&name.value, "ds_theta") || has(&name.value, "ds_hll")) =>
            {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        };
        walk::visit_expressions(tree, find).is_break()
    }

    /// From the plan of a probe, and the tables that it reads.
    pub fn found_in(probe: &LogicalPlan, tables: &[Arc<TableSpec>], dialect: Dialect) -> Result<Self> {
        // A summary's text keeps its meaning, whatever other summaries are declared.
        let heeds_summaries = !dialect.is_summary && !dialect.reads_summaries_of_0_4;
        let kept: Vec<_> = tables.iter().filter(|_| heeds_summaries).flat_map(|it| sketched_columns(it)).collect();
        let mut forms = Self::plain(dialect);
        probe.apply_with_subqueries(|node| {
            let schema = merge_schema(&node.inputs());
            node.apply_expressions(|expr| {
                expr.apply(|term| {
                    if let Expr::ScalarFunction(call) = term
                        && let (NAMED, [value, label]) = (call.name(), &call.args[..])
                        && let Some(text) = spelled(label).and_then(|it| it.strip_prefix(LABEL))
                    {
                        if let Type::Sketch(_) = Type::of_expr(value, &schema) {
                            forms.sketches.insert(text.into());
                        }
                        let of_value =
                            kept.iter().filter(|(_, name)| value.column_refs().iter().any(|it| it.name == *name));
                        forms.kept.extend(of_value.map(|(kind, _)| (*kind, text.to_owned())));
                    }
                    Ok(TreeNodeRecursion::Continue)
                })
            })
        })?;
        Ok(forms)
    }

    /// Whether sketches of `value` are really made, in an expression that only unites them or in one that does more.
    pub(super) fn makes_sketches(&self, kind: SketchKind, value: &ast::Expr, only_unites: bool) -> bool {
        let text = value.to_string();
        self.is_probe
            || self.always
            || self.sketches.contains(&text)
            || only_unites && self.kept.contains(&(kind, text))
    }
}

/// The columns, by their present names, of which the table's declared summaries keep sketches.
fn sketched_columns(table: &TableSpec) -> Vec<(SketchKind, String)> {
    let mut columns = Vec::new();
    for summary in table.summaries.iter().filter_map(|it| it.definition(table).ok()?) {
        for aggregate in summary.aggregates() {
            let Function::Sketch(value, how) = &aggregate.function else { continue };
            value.for_each_input(&mut |input| {
                let column = input.as_column().and_then(|it| table.columns.owner_of(&it.name));
                columns.extend(column.map(|it| (how.kind, it.name.clone())));
            });
        }
    }
    columns
}
