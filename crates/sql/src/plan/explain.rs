//! `EXPLAIN`: the operators, each scan, and what the snapshot says about it.

use crate::{
    Rows,
    estimate::Decision,
    optimizer::joins::{KeyFilter, Unmatched},
    plan::cache::BoundPlan,
    resolve::catalog::{PlanSource, SourceKind},
};
use baton_types::{
    Intervals, Snapshot, TableScan,
    scan::{Aggregate, Expr, Filter, Output, Scan},
};
use datafusion::{
    arrow::{
        array::{RecordBatch, StringArray},
        datatypes::{DataType, Field, Schema, SchemaRef},
    },
    common::tree_node::TreeNodeRecursion,
    error::Result,
    logical_expr::LogicalPlan,
};
use std::sync::Arc;

pub fn schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("PLAN", DataType::Utf8, true)]))
}

/// The output of `EXPLAIN`, with a row for each line. `result` is given for `EXPLAIN ANALYZE`, which has run the query.
pub fn as_rows(mut lines: Vec<String>, result: Option<&Rows>) -> Result<Rows> {
    lines.extend(result.map(|it| format!("Result: {} rows", it.count())));
    Ok(Rows::exact(schema(), vec![RecordBatch::try_new(schema(), vec![Arc::new(StringArray::from(lines))])?]))
}

pub fn lines(bound: &BoundPlan, decision: &Decision, snapshot: &dyn Snapshot) -> Result<Vec<String>> {
    let details = |scan: &TableScan| [scan_lines(scan), snapshot.explain(scan)].concat();
    let mut lines = Vec::from_iter(match decision {
        Decision::Exact => bound.plan.estimable.is_some().then(|| "Exact: there is no need for an estimate".into()),
        Decision::NotEstimated(obstacle) => Some(format!("Exact: {obstacle}")),
        Decision::Estimated(reading) => Some(format!("Estimate: within about {} rows", reading.row_budget)),
    });
    if let Decision::Estimated(reading) = decision {
        for (scan, sample) in &reading.scans {
            let rows = sample.as_ref().map_or("all rows".into(), |sample| sample.sampling.to_string());
            lines.push(format!("  Scan: {}, {rows}", scan.table));
            lines.extend(details(scan).iter().map(|line| format!("    {line}")));
        }
        lines.extend(
            reading.extremes.is_some().then(|| "  Exact MIN and MAX: from the rows beyond the sample's".into()),
        );
    } else {
        lines.extend(plan_lines(bound, snapshot)?);
    }
    Ok(lines)
}

/// The subqueries that run first, if the plan has any, and its operators.
fn plan_lines(bound: &BoundPlan, snapshot: &dyn Snapshot) -> Result<Vec<String>> {
    let Some(parts) = &bound.parts else { return operator_lines(bound, snapshot) };
    let mut lines = Vec::new();
    for (place, subquery) in parts.subqueries.iter().enumerate() {
        lines.push(format!("Runs first: #subquery {place}"));
        lines.extend(plan_lines(subquery, snapshot)?.iter().map(|line| format!("  {line}")));
    }
    lines.extend(match parts.rest.get() {
        Some(rest) => operator_lines(rest, snapshot)?,
        None => operator_lines(&parts.rest_as_planned()?, snapshot)?,
    });
    Ok(lines)
}

fn operator_lines(bound @ BoundPlan { plan, scans, .. }: &BoundPlan, snapshot: &dyn Snapshot) -> Result<Vec<String>> {
    let describe = |source: &Arc<PlanSource>| {
        let place = plan.sources.iter().position(|it| Arc::ptr_eq(it, source))?;
        let (scan, SourceKind::Scan(template)) = (scans[place].as_ref()?, &source.origin) else { return None };
        let mut lines = scan_lines(scan);
        if plan.first_subquery_slot.is_some_and(|slot| template.needs_later_slots(slot)) {
            lines.push("rewrite: a condition gets its value from a subquery that runs first".into());
        }
        if template.is_below_joins {
            lines.push("rewrite: aggregated below the join".into());
        }
        let as_read = bound.rewritten.get(place).and_then(|it| it.scan.get()).map(|it| &it.0.scan);
        for KeyFilter { from, column, key, unmatched, .. } in plan.key_filters.iter().filter(|it| it.to == place) {
            let giver = scans[*from]
                .as_ref()
                .map_or("a subquery that runs first".into(), |it| format!("the scan of {}", it.table));
            let keys = format!("among the keys in c{column} of {giver}");
            lines.extend(match unmatched {
                Unmatched::Dropped => as_read
                    .is_none_or(|it| it.filter != scan.scan.filter)
                    .then(|| format!("rewrite: only rows whose {key} is {keys}")),
                Unmatched::Blanked => as_read
                    .is_none_or(|it| it.output != scan.scan.output)
                    .then(|| format!("rewrite: one group for each {key} that is {keys}, and one for all others")),
            });
        }
        lines.extend(lookup_lines(bound, place));
        Some([lines, bound.scan(place).map(|scan| snapshot.explain(scan)).unwrap_or_default()].concat())
    };
    let mut lines = Vec::new();
    operator(&plan.logical, 0, &describe, &mut lines).map(|()| lines)
}

/// Which look-ups the scan at `place` may make or, once it has been read, what it made of them.
fn lookup_lines(BoundPlan { plan, scans, rewritten, .. }: &BoundPlan, place: usize) -> Vec<String> {
    let Some(Output::Groups { keys, aggregates }) = scans[place].as_ref().map(|it| &it.scan.output) else {
        return Vec::new();
    };
    let as_read = rewritten.get(place).and_then(|it| it.scan.get());
    let joins = plan.lookups.joins.iter().filter(|it| it.facts.source == place);
    let lookups = joins.filter_map(|join| {
        let (key, table) = (&keys[join.facts.column], &scans[join.dimension.source].as_ref()?.table);
        match rewritten[join.dimension.source].classes.get() {
            Some(it) => {
                Some(format!("rewrite: looked {key} up in {table}, whose {} keys make {} groups", it.keys, it.classes))
            }
            None => as_read.is_none().then(|| format!("rewrite: may look {key} up in {table}")),
        }
    });
    let counts = match as_read {
        Some((read, _)) => matches!(&read.scan.output, Output::Groups { aggregates: its, .. } if its != aggregates)
            .then_some("rewrite: counted distinct values in the scan"),
        None => {
            plan.lookups.counting_scans.contains(&place).then_some("rewrite: may count distinct values in the scan")
        }
    };
    lookups.chain(counts.map(String::from)).collect()
}

type Describe<'a> = &'a dyn Fn(&Arc<PlanSource>) -> Option<Vec<String>>;

fn operator(node: &LogicalPlan, depth: usize, describe: Describe, lines: &mut Vec<String>) -> Result<()> {
    let indent = "  ".repeat(depth);
    if let LogicalPlan::TableScan(table) = node
        && let Some(details) = PlanSource::of(table).and_then(|source| describe(&source))
    {
        lines.push(format!("{indent}Scan: {}", table.table_name.table()));
        lines.extend(details.iter().map(|line| format!("{indent}  {line}")));
        return Ok(());
    }
    lines.push(format!("{indent}{}", node.display()).replace(crate::rewrite::REPEATED, "#"));
    node.apply_subqueries(|subquery| {
        operator(subquery, depth + 1, describe, lines).map(|()| TreeNodeRecursion::Continue)
    })?;
    node.inputs().into_iter().try_for_each(|input| operator(input, depth + 1, describe, lines))
}

fn join(parts: impl IntoIterator<Item = String>, separator: &str) -> String {
    parts.into_iter().collect::<Vec<_>>().join(separator)
}

fn scan_lines(TableScan { intervals, scan, stages, .. }: &TableScan) -> Vec<String> {
    let time = match intervals {
        _ if *intervals == Intervals::all() => String::new(),
        _ if intervals.is_empty() => "none".into(),
        _ => intervals.to_string(),
    };
    let mut lines = stage_lines(time, scan);
    for stage in stages {
        lines.push("then:".into());
        lines.extend(stage_lines(String::new(), stage).iter().map(|line| format!("  {line}")));
    }
    lines
}

fn stage_lines(time: String, scan: &Scan) -> Vec<String> {
    let (label, values, aggregates) = match &scan.output {
        Output::Groups { keys, aggregates } => ("group by", keys, &aggregates[..]),
        Output::Rows(values) => ("rows of", values, &[][..]),
    };
    let numbered =
        |first: usize, items: Vec<String>| join(items.iter().zip(first..).map(|(it, n)| format!("{it} AS c{n}")), ", ");
    let order = scan.top.iter().flat_map(|top| &top.order).map(|it| {
        let nulls = ["", " NULLS LAST", " NULLS FIRST"]
            [usize::from(it.nulls_first == it.descending) * (1 + usize::from(it.descending))];
        format!("c{}{}{nulls}", it.column, if it.descending { " DESC" } else { "" })
    });
    let lines = [
        ("time", time),
        (
            "where",
            if scan.filter.is_true() {
                String::new()
            } else {
                join(scan.filter.conjuncts().into_iter().map(Filter::to_string), " AND ")
            },
        ),
        (label, numbered(0, values.iter().map(Expr::to_string).collect())),
        ("aggregates", numbered(values.len(), aggregates.iter().map(Aggregate::to_string).collect())),
        ("order by", join(order, ", ")),
        ("limit", scan.top.as_ref().and_then(|top| top.limit).map_or(String::new(), |limit| limit.to_string())),
    ];
    lines.into_iter().filter(|(_, text)| !text.is_empty()).map(|(label, text)| format!("{label}: {text}")).collect()
}
