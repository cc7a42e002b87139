//! Adds a batch to all counts, sums and averages of a scan together. See journal/fused-aggregates.md.
//!
//! Each distinct filter and operand is computed once, and filters and nulls are masks. Where a step has many rows for each
//! group, they are added up in a [`Table`], and reach the aggregates' states when that is flushed.

mod table;

use super::{feed::Grouped, lengths::Lengths};
use crate::{
    error::Result,
    partial::{
        Groups,
        state::operand,
        totals::{Targets, span_of},
    },
    select::{
        Columns,
        batch::compress,
        bound_expr::{BoundExpr, Partly},
        cost::RowCost,
        numbers::{Numbers, bits_of},
        predicate::Predicate,
    },
    vector::Vector,
};
use baton_segment::Mask;
use baton_types::{
    ColumnType,
    scan::{Aggregate, Expr, Filter, Function},
};
use smallvec::SmallVec;
use table::Table;

/// An equal filter or operand is looked for among so many of the last, so that binding takes linear time.
const COMPARED: usize = 64;

/// Some of a scan's counts, sums and averages, bound to raw rows. It counts each group's rows too.
#[derive(Default)]
pub(super) struct Sums<'a> {
    filters: Vec<(&'a Filter, Condition<'a>)>,
    operands: Vec<Operand<'a>>,
    /// For each count in the table after that of the rows: its operand, and its term there.
    counts: Vec<(usize, usize)>,
    /// How many groups the partial had at the last batch.
    groups: usize,
}

enum Condition<'a> {
    Test(Predicate<'a>),
    /// The complement of an earlier one.
    Not(usize),
}

struct Operand<'a> {
    /// `None` for `COUNT(*)`.
    expr: Option<&'a Expr>,
    source: Source<'a>,
    terms: SmallVec<[Term; 1]>,
}

enum Source<'a> {
    Rows,
    Lengths(Lengths<'a>),
    Values(BoundExpr<'a>, Partly),
}

/// The aggregates that have one operand and one filter, by their positions.
#[derive(Default)]
struct Term {
    filter: Option<usize>,
    aggregates: SmallVec<[usize; 2]>,
    /// Those of them that need the sum.
    summing: SmallVec<[usize; 2]>,
    /// Its place in [`Sums::counts`], from when it first has a row to count. With a filter it counts values, and
    /// without one nulls, as [`counted`](crate::partial::state::AggregateState::counted) does.
    count: Option<usize>,
}

#[derive(Default)]
pub(super) struct SumScratch {
    table: Table,
    passing: Vec<Mask>,
    counted: Vec<Mask>,
    values: Numbers,
    texts: Vector,
    taken: Vec<i64>,
    groups: Vec<u32>,
}

fn find_recent<T>(items: &[T], is_wanted: impl Fn(&T) -> bool) -> Option<usize> {
    (0..items.len()).rev().take(COMPARED).find(|&position| is_wanted(&items[position]))
}

impl<'a> Sums<'a> {
    pub fn can_take(function: &Function) -> bool {
        matches!(function, Function::Rows | Function::Count(_) | Function::Sum(_) | Function::Avg(_))
    }

    /// Takes on the aggregate at this position of the scan.
    pub fn take(&mut self, position: usize, aggregate: &'a Aggregate, columns: Columns<'a>) -> Result<()> {
        let (filter, expr) = (self.bind_filter(&aggregate.filter, columns)?, operand(&aggregate.function));
        if filter.is_none() && expr.is_none() {
            return Ok(());
        }
        let known = find_recent(&self.operands, |it| it.expr == expr);
        let terms = match known {
            Some(known) => &mut self.operands[known].terms,
            None => {
                let source = match expr {
                    None => Source::Rows,
                    Some(expr) if let Some(lengths) = Lengths::of(expr, columns)? => Source::Lengths(lengths),
                    Some(expr) => Source::Values(BoundExpr::bind(expr, columns)?, Partly::of(expr)),
                };
                &mut self.operands.push_mut(Operand { expr, source, terms: SmallVec::new() }).terms
            }
        };
        let term = find_recent(terms, |it| it.filter == filter).unwrap_or_else(|| {
            terms.push(Term { filter, ..Term::default() });
            terms.len() - 1
        });
        terms[term].aggregates.push(position);
        if matches!(aggregate.function, Function::Sum(_) | Function::Avg(_)) {
            terms[term].summing.push(position);
        }
        Ok(())
    }

    fn bind_filter(&mut self, filter: &'a Filter, columns: Columns<'a>) -> Result<Option<usize>> {
        let known = find_recent(&self.filters, |(other, _)| *other == filter);
        if filter.is_true() || known.is_some() {
            return Ok(known);
        }
        let negates = |one: &Filter, other: &Filter| matches!(one, Filter::Not(inner) if **inner == *other);
        let condition = match find_recent(&self.filters, |(other, _)| negates(filter, other) || negates(other, filter))
        {
            Some(other) => Condition::Not(other),
            None => Condition::Test(Predicate::bind(filter, columns)?),
        };
        self.filters.push((filter, condition));
        Ok(Some(self.filters.len() - 1))
    }

    /// Adds the most that the filters and operands of one row can cost.
    pub fn add_cost(&mut self, cost: &mut RowCost) {
        for (_, condition) in &mut self.filters {
            if let Condition::Test(predicate) = condition {
                predicate.add_cost(cost);
            }
        }
        for Operand { source, terms, .. } in &mut self.operands {
            let before = cost.nanos;
            match source {
                Source::Rows => {}
                Source::Lengths(lengths) => lengths.add_cost(cost),
                Source::Values(bound_expr, _) => bound_expr.add_cost(cost),
            }
            // At worst it is computed again for each filter.
            cost.add((cost.nanos - before).saturating_mul(terms.len() - 1), 0);
        }
    }

    pub fn add(&mut self, partial: &mut Groups, rows: Grouped, scratch: &mut SumScratch) -> Result<()> {
        self.groups = rows.groups;
        let (batch, has_table) = (rows.batch, self.begin_in_table(partial, rows, scratch));
        let SumScratch { table, passing, counted, values, texts, taken, groups } = scratch;
        let all = Mask::first(batch.len());
        if has_table {
            counted.clear();
            counted.resize(self.counts.len(), Mask::NONE);
        } else {
            partial.rows.add_rows(rows.groups, rows.targets, rows.weights);
        }
        passing.clear();
        for (_, condition) in &mut self.filters {
            passing.push(match condition {
                Condition::Test(predicate) => predicate.passing(batch, all)?,
                Condition::Not(other) => all.without(&passing[*other]),
            });
        }
        for (operand, Operand { expr, source, terms }) in self.operands.iter_mut().enumerate() {
            let of_doubles = expr.is_some_and(|it| it.kind() == ColumnType::Double);
            let (needs_values, last) = (terms.iter().any(|it| !it.summing.is_empty()), terms.len() - 1);
            let mut known = None::<Mask>;
            for (nth, term) in terms.iter_mut().enumerate() {
                let mut wanted = term.filter.map_or(all, |filter| passing[filter]);
                if known.is_none_or(|known| !wanted.without(&known).is_empty()) {
                    known = Some(source.read(rows, &wanted, needs_values, values, texts)?);
                }
                wanted &= &values.present;
                let to_count = if term.filter.is_some() { wanted } else { all.without(&wanted) };
                if !to_count.is_empty() && has_table {
                    let count = *term.count.get_or_insert_with(|| {
                        self.counts.push((operand, nth));
                        counted.push(Mask::NONE);
                        counted.len() - 1
                    });
                    counted[count] = to_count;
                } else if !to_count.is_empty() {
                    term.add_counts(partial, self.groups, rows.targets.at(&to_count, groups), None);
                }
                match has_table {
                    _ if term.summing.is_empty() => {}
                    true if of_doubles => table.add_doubles(&mut values.bits, &wanted, nth == last),
                    true if table.add_longs(&values.bits, &wanted) => {}
                    _ if wanted.is_empty() => {}
                    _ if wanted == all => term.add_sums(partial, self.groups, rows.targets, &values.bits),
                    _ => {
                        compress(&values.bits, &wanted, taken);
                        term.add_sums(partial, self.groups, rows.targets.at(&wanted, groups), taken);
                    }
                }
            }
        }
        if has_table {
            table.end_with_counts(counted);
        }
        Ok(())
    }

    /// Returns whether the batch goes into the table. Under a row filter that decides the last digits of sums, so it
    /// follows from the scan and the selected rows alone.
    fn begin_in_table(&self, partial: &mut Groups, rows: Grouped, scratch: &mut SumScratch) -> bool {
        let (each, groups) = match rows.targets {
            _ if self.operands.is_empty() => return false,
            Targets::Same { .. } => return false,
            Targets::Few { each, first, count } => (each, first..first + count as u32),
            Targets::Each(each) => (each, span_of(each)),
        };
        if scratch.table.is_full(&groups, each.len()) {
            self.flush(partial, scratch);
        }
        scratch.table.begin(each, &groups, partial.states.len(), || rows.batch.rows_ahead())
    }

    /// Moves what the table has into the partial.
    pub fn flush(&self, partial: &mut Groups, SumScratch { table, taken, groups, .. }: &mut SumScratch) {
        if table.groups().is_empty() {
            return;
        }
        groups.clear();
        groups.extend(table.groups());
        let (targets, mut lanes) = (Targets::Each(groups), 0);
        for Operand { expr, terms, .. } in &self.operands {
            for term in terms.iter().filter(|it| !it.summing.is_empty()) {
                match expr.map(Expr::kind) {
                    Some(ColumnType::Double) => table.take(lanes, bits_of, taken),
                    _ => table.take(lanes, |total| total as i64, taken),
                }
                term.add_sums(partial, self.groups, targets, taken);
                lanes += 1;
            }
        }
        table.take_counts(lanes, 1 + self.counts.len(), |nth, counts| match nth.checked_sub(1) {
            None => partial.rows.add_rows(self.groups, targets, Some(counts)),
            Some(nth) => {
                let (operand, term) = self.counts[nth];
                self.operands[operand].terms[term].add_counts(partial, self.groups, targets, Some(counts));
            }
        });
    }
}

impl Source<'_> {
    /// Gives `to` an entry for each row of the batch. Returns the positions at which it is right: at least the `wanted`.
    fn read(
        &mut self,
        Grouped { batch, hashes, .. }: Grouped,
        wanted: &Mask,
        needs_values: bool,
        to: &mut Numbers,
        texts: &mut Vector,
    ) -> Result<Mask> {
        match self {
            Self::Rows => to.present = Mask::first(batch.len()),
            Self::Lengths(lengths) => lengths.read(batch, hashes, to, texts),
            Self::Values(BoundExpr::Column(column), _) if !needs_values => to.present = batch.valid(column),
            Self::Values(bound_expr, partly) => return partly.numbers(bound_expr, batch, wanted, to),
        }
        Ok(Mask::first(batch.len()))
    }
}

impl Term {
    fn add_counts(&self, partial: &mut Groups, groups: usize, targets: Targets, weights: Option<&[i64]>) {
        for &position in &self.aggregates {
            let counted = &mut partial.states[position].counted;
            match self.filter {
                Some(_) => counted.add_rows(groups, targets, weights),
                None => counted.subtract_rows(groups, targets, weights),
            }
        }
    }

    fn add_sums(&self, partial: &mut Groups, groups: usize, targets: Targets, bits: &[i64]) {
        for &position in &self.summing {
            partial.states[position].add_numbers(groups, targets, bits);
        }
    }
}
