//! The rows of `sys.usage` and `sys.usage_by_shape`, and how old ones are added up to fit a bound in bytes.

use super::archive::{Entry, bytes_of};
use arrow_array::RecordBatch;
use baton_broker::Columns;
use baton_types::{Level, Millis, time::MINUTE};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, sync::Arc};

/// Stands for the subjects, or the shapes, that had to be added together.
const OTHERS: &str = "*";
/// What a row takes in memory beside the bytes of its texts.
const ROW_BYTES: usize = size_of::<Row>() + 32;

/// What somebody has used in the minute, hour, day or month in which its queries began. Rows of the same key add up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub start: Millis,
    pub level: Level,
    /// The [`super::owner`] of a tenant, or the fingerprint of a shape.
    pub owner: u64,
    pub user: Option<Arc<str>>,
    /// A tenant's subject, or a shape's text without values.
    pub detail: Option<Arc<str>>,
    /// Whether its user had a row filter, and so may not see its CPU time.
    pub is_filtered: bool,
    pub queries: u64,
    pub errors: u64,
    pub cpu_us: u64,
}

/// Leaves one row for each key, the newest first.
pub fn add_up(rows: &mut Vec<Row>) {
    let key = |row: &Row| (Reverse(row.start), row.level, row.owner);
    rows.sort_unstable_by(|a, b| key(a).cmp(&key(b)).then_with(|| a.user.cmp(&b.user)));
    rows.dedup_by(|row, sum| {
        let is_same = key(row) == key(sum) && row.user == sum.user;
        if is_same {
            (sum.queries, sum.errors) = (sum.queries + row.queries, sum.errors + row.errors);
            (sum.cpu_us, sum.is_filtered) = (sum.cpu_us + row.cpu_us, sum.is_filtered || row.is_filtered);
        }
        is_same
    });
}

/// The newest start at which the rows that `counts` picks take more than `bytes`. The rows have been added up.
fn overflow(rows: &[Row], bytes: usize, counts: impl Fn(&Row) -> bool) -> Option<Millis> {
    let mut sum = 0;
    let is_beyond = |row: &&Row| {
        sum += row.bytes();
        sum > bytes
    };
    rows.iter().filter(|row| counts(row)).find(is_beyond).map(|row| row.start)
}

impl Entry for Row {
    fn bytes(&self) -> usize {
        ROW_BYTES + [&self.user, &self.detail].into_iter().flatten().map(|text| text.len()).sum::<usize>()
    }

    fn time(&self) -> Millis {
        self.level.grain().bucket(self.start).to
    }

    /// The oldest minutes become hours, those days, and those months, so each tenant's sums stay exact. Only if the months alone
    /// are too large are their oldest and cheapest subjects added together, and even then each user's sums stay.
    fn condense(mut rows: Vec<Self>, bytes: usize) -> Vec<Self> {
        add_up(&mut rows);
        for share in [bytes / 2, bytes / 4, bytes / 16, 0] {
            for [fine, coarse] in Level::FINE_TO_COARSE.array_windows().copied() {
                if bytes_of(&rows) <= bytes {
                    return rows;
                }
                let Some(newest) = overflow(&rows, share, |row| row.level == fine) else { continue };
                let grain = coarse.grain();
                for row in rows.iter_mut().filter(|row| row.level == fine && row.start <= newest) {
                    (row.start, row.level) = (grain.floor(row.start), coarse);
                }
                add_up(&mut rows);
            }
        }
        if bytes_of(&rows) > bytes {
            rows.sort_unstable_by_key(|row| Reverse((row.start, row.cpu_us)));
            let (mut sum, others) = (0, Arc::<str>::from(OTHERS));
            for row in rows.iter_mut().filter(|row| row.detail.is_some()) {
                sum += row.bytes();
                if sum > bytes / 4 * 3 {
                    (row.owner, row.detail) = (0, Some(others.clone()));
                }
            }
            add_up(&mut rows);
        }
        // Only thousands of users, in an archive of a few megabytes, can be left over.
        let oldest_kept = overflow(&rows, bytes, |_| true);
        rows.retain(|row| Some(row.start) > oldest_kept);
        rows
    }
}

fn text(text: &Option<Arc<str>>) -> Option<String> {
    text.as_deref().map(String::from)
}

fn with_counts(columns: Columns<&Row>, shows_cpu: impl Fn(&Row) -> bool) -> RecordBatch {
    columns
        .long("queries", |row| row.queries)
        .long("errors", |row| row.errors)
        .long("cpu_us", |row| shows_cpu(row).then_some(row.cpu_us))
        .long("minutes", |row| (row.level.grain().bucket(row.start).length() / MINUTE) as u64)
        .done()
}

/// The table `sys.usage`.
pub fn by_tenant(rows: &[Row], shows_cpu: impl Fn(&Row) -> bool) -> RecordBatch {
    let columns = Columns::of(rows).time("minute", |row| row.start).text("user_name", |row| text(&row.user));
    with_counts(columns.text("subject", |row| text(&row.detail)), shows_cpu)
}

/// The table `sys.usage_by_shape`.
pub fn by_shape(rows: &[Row]) -> RecordBatch {
    let columns = Columns::of(rows).time("minute", |row| row.start);
    let columns = columns.text("fingerprint", |row| super::fingerprint_text(row.owner));
    with_counts(columns.text("query", |row| text(&row.detail)), |_| true)
}
