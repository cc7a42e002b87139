//! What to tell a client whose query needs raw rows that `keep.raw` has deleted, or that were never loaded.

use baton_catalog::{KeptSummary, Table, has_buckets_made_of};
use baton_scan::summary;
use baton_types::{
    DRAW, Interval, Intervals, Level, Millis, Missing, QueryError, Summary,
    scan::{Filter, Scan},
    time,
};

/// An error names at most so many intervals. Beyond that, the time between close ones is named too.
const MAX_INTERVALS: usize = 64;
const OR_GRAIN: &str = "; or give the table a keep.grain";

/// The error for a scan whose plan has `gone` time, with advice for each interval.
pub(crate) fn error(table: &Table, scan: &Scan, gone: &Intervals) -> QueryError {
    let named = gone.coarsen(MAX_INTERVALS);
    let missing =
        |interval| Missing { table: table.spec.name.clone(), interval, reason: advice(table, scan, interval) };
    QueryError::RowsGone(named.iter().map(missing).collect())
}

/// Says how the client could change the query so that it no longer needs the rows in `gone`.
fn advice(table: &Table, scan: &Scan, gone: Interval) -> String {
    let sampled = table.sampled_times().filter(|(_, time)| time.overlaps(gone)).max_by_key(|(it, _)| it.one_in);
    if let Some((sampled, _)) = sampled.filter(|(it, _)| !scan.filter.implies(&it.whole_sample().filter())) {
        return format!(
            "only one row in {} was loaded: allow an estimate of counts, sums, averages or quantiles; or add \
             `{DRAW} >= {}` to the conditions, to read only sampled rows",
            sampled.one_in,
            sampled.whole_sample().level
        );
    }
    let Some((list, leaves_end)) = list_and_end(table, scan, gone) else {
        return "its raw rows have been rolled up".into();
    };
    let (samples, kept): (Vec<_>, Vec<_>) = list.iter().partition(|it| it.definition.is_sample());
    let finest = table.coarsest_grain().max(Level::Hour);
    let unit = finest.name();
    let raw_from = time::format(Level::Day.grain().bucket(leaves_end - 1).to);
    let hours = Intervals::from(gone).widen(&finest.grain()).hull();

    let answers =
        |it: &Summary| summary::answers(it, scan) && table.may_use(it, scan) && !table.closing.miscounts(it, scan);
    let is_exact = table.spec.keep.grain.is_none();
    let way_out = if !kept.iter().any(|it| answers(&it.definition)) {
        // What tuning chose comes from others' queries. Every closed day keeps a count of its rows.
        let is_named = |it: &Summary| table.declares(it) || *it == Summary::groups(Filter::TRUE, Vec::new(), []);
        let (named, chosen): (Vec<_>, Vec<_>) = kept.iter().map(|it| &*it.definition).partition(|it| is_named(it));
        let mut names: Vec<_> = named.into_iter().map(described).collect();
        if table.spec.keep.tuned || !chosen.is_empty() {
            names.push("those that tuning chose, if any".into());
        }
        format!("ask only what one of these keeps: {}", names.join("; "))
    } else if is_exact && !has_buckets_made_of(scan, finest, hours) {
        format!("use time buckets that are made of whole {unit}s in UTC{OR_GRAIN}")
    } else if is_exact && hours != gone {
        format!("move the window's edge to a whole {unit} in UTC, so that it has all of {hours} or none{OR_GRAIN}")
    } else {
        "allow summaries".into()
    };
    let or_estimate = if samples.is_empty() { "" } else { "; or allow an estimate, from the sample that is left" };
    format!(
        "only summaries are left: {way_out}{or_estimate}; or start the window at {raw_from}, from which on all rows are raw"
    )
}

/// What the leaves in `gone` keep, and where all leaves end. Under a row filter, neither goes by the days that have rows.
fn list_and_end<'a>(table: &'a Table, scan: &Scan, gone: Interval) -> Option<(&'a [KeptSummary], Millis)> {
    if scan.filter.as_restricted().is_some() {
        let periods = table.rolled_up_periods();
        return Some((periods.iter().find(|(period, _)| period.overlaps(gone))?.1, periods.last()?.0.to));
    }
    let end = table.leaves(Interval::ALL).map(|leaf| leaf.file.spans.hull().to).max()?;
    Some((table.kept_in(table.leaves(gone).next()?), end))
}

fn described(summary: &Summary) -> String {
    let aggregates = summary.aggregates().iter().map(|aggregate| format!(", {aggregate}"));
    format!("{summary} with COUNT(*){}", aggregates.collect::<String>())
}
