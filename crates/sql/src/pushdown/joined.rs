//! Extends a chain of operators through the joins above it, so that an aggregate over them can be [regrouped](super::regroup).
//!
//! The scan then groups by all that the joins read of its rows. The rows of one such group have the same partners, so the
//! group is joined in their place, however many partners it has, and even if it has none.

use super::{OperatorChain, Translator, column, substitute, translate};
use crate::{
    functions::{CHECKED, canonical},
    optimizer::joins::Sizes,
    parse::bounds,
};
use datafusion::{
    common::{
        Column, DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Expr, Filter, Join, JoinConstraint, JoinType, LogicalPlan, Projection, expr_rewriter::normalize_col,
    },
};
use std::{mem, sync::Arc};

/// An operator that stays above the scan. Its expressions are written like [`OperatorChain::columns`].
pub enum Above {
    Filter(Expr),
    /// Its left input is yet to be replaced by the chain so far.
    Join(Box<Join>),
}

/// How the names of the columns that joins add begin. They cannot clash, since no table's column has brackets in its name.
const JOINED: &str = "(side ";

/// Subqueries that each use a column twice double its expression. It may have so many terms for each in the plan.
const MAX_GROWTH: usize = 4;

fn count_terms(expr: &Expr) -> usize {
    let mut count = 0;
    _ = expr.apply(|_| {
        count += 1;
        Ok(TreeNodeRecursion::Continue)
    });
    count
}

pub(super) fn joined_name(step: usize, name: impl std::fmt::Display) -> String {
    format!("{JOINED}{step}: {name})")
}

/// Whether `expr` reads a column that a join has added, and whether it reads one of the chain's own table.
pub fn sides(expr: &Expr) -> (bool, bool) {
    let columns = expr.column_refs();
    let joined = columns.iter().filter(|it| it.name.starts_with(JOINED)).count();
    (joined > 0, joined < columns.len())
}

/// Whether `expr` is known to be null in a row whose columns are all null, and so is each part of it that reads a column.
fn is_strict(expr: &Expr) -> bool {
    let of = |operands: &[&Expr]| {
        operands.iter().any(|it| it.any_column_refs())
            && operands.iter().all(|it| it.as_literal().is_some() || is_strict(it))
    };
    match expr {
        Expr::Column(_) => true,
        Expr::Cast(it) => is_strict(&it.expr),
        Expr::TryCast(it) => is_strict(&it.expr),
        Expr::BinaryExpr(it) => it.op.is_numerical_operators() && of(&[&it.left, &it.right]),
        Expr::ScalarFunction(it) if translate::resolution(it).is_some() => true,
        Expr::ScalarFunction(it) if it.name() == canonical::NAME || CHECKED.iter().any(|op| op.1 == it.name()) => {
            of(&Vec::from_iter(&it.args))
        }
        _ => false,
    }
}

impl OperatorChain {
    /// Like [`Self::of`] for a chain of plain rows, but it also goes through joins, by the side that `sizes` takes for the larger.
    pub(super) fn through_joins(plan: &LogicalPlan, sizes: &Sizes) -> Option<Self> {
        if !plan.exists(|node| Ok(matches!(node, LogicalPlan::Join(_)))).ok()? {
            return Self::of(plan).filter(Self::is_rows);
        }
        match plan {
            LogicalPlan::SubqueryAlias(it) => Self::through_joins(&it.input, sizes),
            LogicalPlan::Projection(it) => {
                let mut chain = Self::through_joins(&it.input, sizes)?;
                chain.columns =
                    it.expr.iter().map(|expr| chain.inline(expr, it.input.schema())).collect::<Option<_>>()?;
                let mut written = 0;
                bounds::for_each_term(plan, |_| written += 1).ok()?;
                chain.columns.iter().all(|it| count_terms(it) <= MAX_GROWTH * written).then_some(chain)
            }
            LogicalPlan::Filter(it) => {
                let mut chain = Self::through_joins(&it.input, sizes)?;
                chain.joins.push(Above::Filter(chain.inline(&it.predicate, it.input.schema())?));
                Some(chain)
            }
            LogicalPlan::Join(it) => {
                let has_both_sides = it.join_type == JoinType::Inner || it.join_type.is_outer();
                let is_right_larger = has_both_sides && sizes.weight(&it.right) > sizes.weight(&it.left);
                let join = if is_right_larger { swapped(it.clone()) } else { it.clone() };
                let mut chain = Self::through_joins(&join.left, sizes)?;
                let own = chain.columns.len();
                chain.join(join)?;
                if is_right_larger {
                    chain.columns.rotate_left(own);
                }
                Some(chain)
            }
            _ => None,
        }
    }

    /// Adds a join whose left side is this chain.
    fn join(&mut self, mut join: Join) -> Option<()> {
        use JoinType::*;
        // The chain's columns are computed after the join, where they must be null in the rows that it adds.
        if matches!(join.join_type, Right | Full) && !self.columns.iter().all(is_strict) {
            return None;
        }
        let (step, left, right) = (self.joins.len(), join.left.schema().clone(), join.right.schema().clone());
        let name = |(place, it): (usize, Column)| joined_name(step, format_args!("{place} {}", it.name));
        let names: Vec<_> = right.columns().into_iter().enumerate().map(name).collect();
        let own = self.columns.len();
        for (ours, theirs) in &mut join.on {
            *ours = self.inline(ours, &left)?;
            *theirs = substitute(mem::take(theirs), |it| Ok(column(&names[right.index_of_column(it)?]))).ok()?;
        }
        self.columns.extend(names.iter().map(column));
        if let Some(filter) = &mut join.filter {
            *filter = self.inline(filter, &DFSchema::join(&left, &right).ok()?)?;
        }
        match join.join_type {
            Inner | Left | Right | Full => {}
            LeftSemi | LeftAnti => self.columns.truncate(own),
            LeftMark => drop(self.columns.splice(own.., [column(joined_name(step, "mark"))])),
            RightSemi | RightAnti | RightMark => return None,
        }
        let renamed = right.columns().into_iter().zip(names).map(|(it, name)| Expr::Column(it).alias(name));
        join.right = Arc::new(LogicalPlan::Projection(Projection::try_new(renamed.collect(), join.right).ok()?));
        self.joins.push(Above::Join(Box::new(join)));
        Some(())
    }

    /// Whether a join may add rows that no row of the table stands behind, and in which its columns are null.
    pub(super) fn may_be_absent(&self) -> bool {
        let adds_rows =
            |it: &Above| matches!(it, Above::Join(it) if matches!(it.join_type, JoinType::Right | JoinType::Full));
        self.joins.iter().any(adds_rows)
    }

    /// Whether `expr` gives the same below the joins as above them.
    pub(super) fn may_precede_joins(&self, expr: &Expr) -> bool {
        !self.may_be_absent() || is_strict(expr)
    }

    /// Has the scan compute the largest parts of `expr` that read only its table, since those make the fewest groups.
    pub(super) fn parts_of(&mut self, expr: Expr) -> Result<Expr> {
        let replace = |part: Expr| {
            if sides(&part) != (false, true) || !self.may_precede_joins(&part) {
                return Ok(Transformed::no(part));
            }
            let table = Translator(&self.table);
            let replaced = match table.value(&part).filter(|value| !value.can_fail()) {
                Some(value) => self.outputs.value(value),
                None => self.outputs.inputs_of(part, table)?,
            };
            Ok(Transformed::new(replaced, true, TreeNodeRecursion::Jump))
        };
        expr.transform_down(replace).data()
    }

    /// Makes the joins refer to the scan's columns.
    pub(super) fn read_joins(&mut self) -> Result<()> {
        for step in 0..self.joins.len() {
            let taken: Vec<_> = self.joins[step].expressions().into_iter().map(mem::take).collect();
            let read = taken.into_iter().map(|it| self.parts_of(it)).collect::<Result<Vec<_>>>()?;
            self.joins[step].expressions().into_iter().zip(read).for_each(|(place, it)| *place = it);
        }
        Ok(())
    }
}

impl Above {
    /// Those that may read the chain's table.
    fn expressions(&mut self) -> Vec<&mut Expr> {
        match self {
            Self::Filter(condition) => vec![condition],
            Self::Join(join) => join.on.iter_mut().map(|(ours, _)| ours).chain(&mut join.filter).collect(),
        }
    }
}

/// The join with its sides exchanged. Its schema is left as it was.
fn swapped(join: Join) -> Join {
    let on = join.on.into_iter().map(|(left, right)| (right, left)).collect();
    Join { left: join.right, right: join.left, on, join_type: join.join_type.swap(), ..join }
}

/// Puts the operators above a scan.
pub fn above(scan: LogicalPlan, operators: Vec<Above>) -> Result<LogicalPlan> {
    operators.into_iter().enumerate().try_fold(scan, |rows, (step, operator)| {
        let join = match operator {
            Above::Filter(condition) => return Filter::try_new(condition, Arc::new(rows)).map(LogicalPlan::Filter),
            Above::Join(mut join) => {
                // DataFusion finds a computed key by its name, in which it writes the columns with their tables.
                for (ours, _) in &mut join.on {
                    *ours = normalize_col(mem::take(ours), &rows)?;
                }
                Join { left: Arc::new(rows), ..*join }
            }
        };
        // DataFusion holds the left side in memory unless it knows both sizes, and the groups may arrive in shares.
        let may_turn = !matches!(join.join_type, JoinType::LeftAnti | JoinType::LeftMark);
        let Join { left, right, on, filter, join_type, null_equality, null_aware, null_aware_value_keys, .. } =
            if may_turn { swapped(join) } else { join };
        let join = Join::try_new(left, right, on, filter, join_type, JoinConstraint::On, null_equality, null_aware)?;
        let joined = LogicalPlan::Join(join.with_null_aware_value_keys(null_aware_value_keys));
        if join_type != JoinType::LeftMark {
            return Ok(joined);
        }
        let mut columns: Vec<_> = joined.schema().columns().into_iter().map(Expr::Column).collect();
        let mark = columns.pop().map(|it| it.alias(joined_name(step, "mark")));
        Projection::try_new(columns.into_iter().chain(mark).collect(), Arc::new(joined)).map(LogicalPlan::Projection)
    })
}
