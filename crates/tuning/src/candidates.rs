//! The summaries and second copies that would serve the families of scans.
//!
//! Literals that vary within a family are generalised: `tenant = ?` makes `tenant` a key. A condition that is always
//! the same, such as `environment = 'prod'`, becomes the summary's filter.

use crate::workload::{
    FilterColumn, Workload, by_frequency, filter_columns, group_by, is_time_bucket, picked_column, scan_columns,
};
use baton_types::{
    Column, Level, Summary, TIME, functions,
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
};

/// A literal is kept only for a column with at most this many values. One of a tenant or of a person never is, even if
/// only one has been asked for so far.
const MAX_CONSTANT_VALUES: f64 = 64.0;
/// A condition on a measure with up to this many forms, such as `latency > ?`, gets a boolean key for each.
const MAX_CONDITION_KEYS: usize = 8;
/// An aggregate, or one form of a condition, is kept if it was logged this often, or in half of its family.
const MIN_USES: usize = 3;
const MAX_AGGREGATES: usize = 24;
/// A summary for busy keys holds the values with at least this share of the rows, and at most so many of them.
const BUSY_SHARE: f64 = 0.001;
const MAX_BUSY_VALUES: usize = 100;
/// A summary is not chosen if its functions could take longer than this for a row whose strings have the usual length.
const MAX_ROW_NANOS: usize = 200_000;
const USUAL_STRING_BYTES: usize = 100;

/// A family's filter, split by whether its literals vary.
struct Conditions<'a> {
    constant: Vec<&'a Filter>,
    /// For each condition that varies, the forms that it had in the log, with repeats.
    varying: Vec<Vec<&'a Filter>>,
}

impl<'a> Conditions<'a> {
    fn of(family: &[&'a Scan], columns: &[FilterColumn]) -> Self {
        let has_few_values = |column: &Column| {
            columns.iter().any(|it| it.column == *column && it.values.groups() <= MAX_CONSTANT_VALUES)
        };
        let is_constant = |condition: &&Filter| {
            let is_in_all = family.iter().all(|scan| scan.filter.conjuncts().contains(condition));
            is_in_all
                && !condition.can_fail()
                && !reads_time(condition)
                && picked_column(condition).is_none_or(has_few_values)
        };
        let mut constant: Vec<_> = family[0].filter.conjuncts().into_iter().filter(is_constant).collect();
        // A summary that several tenants share must hold none of their conditions: see `Summary::is_revealing_to`.
        if let Some((row_filter, _)) = family[0].filter.as_restricted()
            && !all_of(constant.iter().copied().cloned()).implies(row_filter)
        {
            constant.retain(|condition| row_filter.implies(condition));
        }
        constant.sort_by_cached_key(|condition| condition.to_string());
        let others = family.iter().flat_map(|scan| scan.filter.conjuncts()).filter(|it| !constant.contains(it));
        Self { varying: group_by(others, |condition| filter_columns(condition)), constant }
    }

    fn filter(&self) -> Filter {
        all_of(self.constant.iter().copied().cloned())
    }
}

fn all_of(conditions: impl IntoIterator<Item = Filter>) -> Filter {
    match <[Filter; 1]>::try_from(Vec::from_iter(conditions)) {
        Ok([only]) => only,
        Err(conditions) => Filter::All(conditions),
    }
}

/// Whether it reads `__time` itself, and not just a bucket. No summary has that.
fn reads_time(condition: &Filter) -> bool {
    filter_columns(condition).iter().any(|column| column.name == TIME)
}

fn min_uses(family_size: usize) -> usize {
    MIN_USES.min(family_size.div_ceil(2))
}

/// The keys that let a summary apply every form of a condition.
fn keys_for(forms: &[&Filter]) -> Vec<Expr> {
    if let Filter::In(value, _) = forms[0]
        && forms.iter().all(|form| matches!(form, Filter::In(same, _) if same == value))
    {
        return vec![value.clone()];
    }
    let (columns, distinct) = (filter_columns(forms[0]), by_frequency(forms.iter().copied(), 1));
    let is_measure = columns.iter().all(|column| column.kind.is_number());
    if is_measure && distinct.len() <= MAX_CONDITION_KEYS && forms.len() >= distinct.len() * MIN_USES {
        return distinct.into_iter().cloned().map(Expr::condition).collect();
    }
    columns.into_iter().cloned().map(Expr::Column).collect()
}

/// The smallest summary that answers a family's scans. It is led by the most selective column that they pick.
pub(crate) fn summary_for(family: &[&Scan], columns: &[FilterColumn]) -> Option<Summary> {
    let Output::Groups { keys: grouped, .. } = &family[0].output else { return None };
    let conditions = Conditions::of(family, columns);
    let mut keys: Vec<_> = conditions.varying.iter().flat_map(|forms| keys_for(forms)).collect();
    keys.extend(grouped.iter().cloned());
    keys.retain(|key| !is_time_bucket(key) && !matches!(key, Expr::Literal(..)));

    let asked = family.iter().flat_map(|scan| aggregates_of(scan));
    let mut aggregates = Vec::new();
    for aggregate in by_frequency(asked, min_uses(family.len())).into_iter().take(MAX_AGGREGATES) {
        if reads_time(&aggregate.filter) {
            return None;
        }
        match &aggregate.function {
            Function::CountDistinct(value, _) => {
                keys.push(value.clone());
                keys.extend(filter_columns(&aggregate.filter).into_iter().cloned().map(Expr::Column));
            }
            Function::Funnel(..) | Function::FirstRow(..) => return None,
            Function::Rows if aggregate.filter == Filter::FALSE => {}
            _ => aggregates.push(aggregate.clone()),
        }
    }

    let picked_share = |key: &Expr| {
        let is_picked = family[0].filter.values_of_expr(key).is_some();
        let measured = columns.iter().find(|it| Some(&it.column) == key.as_column());
        if is_picked { measured.map_or(0.5, |it| it.values.typical_share()) } else { 2.0 }
    };
    keys.sort_by_cached_key(Expr::to_string);
    keys.dedup();
    let leading = (0..keys.len()).min_by(|a, b| picked_share(&keys[*a]).total_cmp(&picked_share(&keys[*b])));
    if let Some(leading) = leading {
        keys[..=leading].rotate_right(1);
    }
    let summary = Summary::groups(conditions.filter(), keys, aggregates);
    let mut has_time_key = false;
    for key in summary.keys() {
        key.for_each_input(&mut |input| has_time_key |= input.as_column().is_some_and(|it| it.name == TIME));
    }
    (!has_time_key).then_some(summary)
}

/// Whether the summary is cheap to build from any rows. Measuring cannot tell: whoever wrote the query may have made it
/// cheap on the rows that are measured, while the summary is built from all time and from all tenants' rows.
pub(crate) fn is_cheap(summary: &Summary) -> bool {
    let scan = match summary.is_copy() {
        true => Scan::count(summary.filter.clone()),
        false => baton_scan::summary::scan(summary, Level::Day),
    };
    functions::worst_row_nanos(&scan, USUAL_STRING_BYTES) <= MAX_ROW_NANOS
}

fn aggregates_of(scan: &Scan) -> &[Aggregate] {
    match &scan.output {
        Output::Groups { aggregates, .. } => aggregates,
        Output::Rows(_) => &[],
    }
}

/// The same summary for only the busiest values of its first key. Those are the ones whose rows shrink, and whose raw
/// rows are slow to read. `None` if that would be nearly all rows, or none.
pub(crate) fn for_busy_keys(summary: &Summary, columns: &[FilterColumn]) -> Option<Summary> {
    let leading = summary.keys().first()?;
    let column = columns.iter().find(|it| Some(&it.column) == leading.as_column())?;
    let busy = column.frequent.iter().take(MAX_BUSY_VALUES).filter(|(_, share)| *share >= BUSY_SHARE);
    let mut values: Vec<_> = busy.map(|(value, _)| value.clone()).collect();
    if values.is_empty() || column.values.groups() < 4.0 * values.len() as f64 {
        return None;
    }
    values.sort();
    let conditions = summary.filter.conjuncts().into_iter().cloned().chain([Filter::In(leading.clone(), values)]);
    Some(Summary { filter: all_of(conditions), shape: summary.shape.clone() })
}

/// Second copies for these families, which come costliest first. There are two kinds: all rows, sorted by a column that
/// scans pick, and the rows that pass a constant condition. Each comes narrow, for one family, and wide, for several.
pub(crate) fn copies_for(families: &[&[&Scan]], workload: &Workload) -> Vec<Summary> {
    /// The numbers of families whose columns one copy has.
    const WIDTHS: [usize; 3] = [1, 4, 16];
    let mut wanted = Vec::new();
    for family in families {
        let conditions = Conditions::of(family, &workload.columns);
        let picked = conditions.varying.iter().filter_map(|forms| picked_column(forms[0]));
        let measured = picked.filter_map(|column| workload.columns.iter().find(|it| it.column == *column));
        let leading = measured.min_by(|a, b| a.values.typical_share().total_cmp(&b.values.typical_share()));
        let leading = leading.map(|it| &it.column);
        let filters = conditions.constant.into_iter().map(Some).chain(leading.map(|_| None));
        wanted.extend(filters.map(|filter| (filter, leading, scan_columns(family[0]))));
    }
    let mut copies = Vec::new();
    for group in group_by(wanted, |(filter, leading, _)| (*filter, *leading)) {
        let (filter, leading, _) = &group[0];
        for width in WIDTHS {
            let columns = group.iter().take(width).flat_map(|(_, _, columns)| columns).copied().cloned().collect();
            let filter = all_of(filter.cloned());
            copies.push(Summary::copy(filter, columns, leading.iter().copied().cloned().collect()));
        }
    }
    copies.dedup();
    copies
}
