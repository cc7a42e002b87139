//! Tells the scans of one side of a join which keys and times the other side has. The join stays, so a scan may ignore any of it.

use super::{Result, damaged, flow::Flow};
use crate::{pushdown::template, run::partitioned::outline::Join, typing::values};
use baton_scan::shuffle::PageReader;
use baton_types::{
    ColumnType, Interval, TIME, TableScan, Value,
    scan::{Expr, Filter, Output},
    shuffle::{KeyQuestion, KeySummary, PartnerFilter, StageRows, Stages},
};
use datafusion::common::ScalarValue;
use std::{ops::Bound::Included, sync::Arc};
use tokio::sync::OnceCell;

/// So few keys become a list, by which a scan skips files and blocks, and uses indexes.
const MAX_LISTED_KEYS: u64 = 1 << 12;
const MAX_LISTED_BYTES: u64 = 256 << 10;
/// A Bloom filter has a word for so many rows, and at most so many words. It then lets a few in a hundred other keys through.
const ROWS_PER_WORD: u64 = 4;
const MAX_BLOOM_WORDS: u64 = 1 << 19;
const MAX_BLOOM_ROWS: u64 = 4 * ROWS_PER_WORD * MAX_BLOOM_WORDS;
/// A side is summed up only for a scan of this many times its rows.
const LEAST_RATIO: f64 = 1.5;

/// The side that has been computed. It is summed up only once a scan can use that.
struct Side {
    rows: StageRows,
    question: KeyQuestion,
    summary: OnceCell<KeySummary>,
}

/// Says that only rows with certain values in `columns` can have a partner.
#[derive(Clone)]
pub struct Narrowing {
    pub columns: Vec<usize>,
    side: Arc<Side>,
    kind: Kind,
}

#[derive(Clone, Copy)]
enum Kind {
    /// They are the side's keys.
    Keys,
    /// The one column is in the side's range at this place, with these added to its ends. `None` leaves an end open.
    Range { place: usize, shifts: [Option<i64>; 2] },
}

/// What the `computed` flow, which is this `side` of the join, says about the other side.
pub fn by_side(join: &Join, side: usize, computed: &Flow) -> Vec<Narrowing> {
    let Some(rows) = computed.stored_rows().filter(|_| join.may_filter[1 - side]) else { return Vec::new() };
    let stored = |columns: &[usize; 2]| computed.stored_column(columns[side]).map(|it| it as u32);
    let (keys, others): (Vec<_>, Vec<_>) = join.keys.iter().filter_map(|it| Some((stored(it)?, it[1 - side]))).unzip();
    let has_bloom = !keys.is_empty() && rows.rows <= MAX_BLOOM_ROWS;
    let (mut kinds, mut ranged) = (Vec::from_iter(has_bloom.then_some((others, Kind::Keys))), Vec::new());
    for bound in &join.bounds {
        let Some(column) = stored(&bound.columns) else { continue };
        let shifts =
            if side == 1 { [bound.least, bound.most] } else { [bound.most, bound.least].map(|it| it?.checked_neg()) };
        kinds.push((vec![bound.columns[1 - side]], Kind::Range { place: ranged.len(), shifts }));
        ranged.push(column);
    }
    let bloom_words = if has_bloom { (1 + rows.rows / ROWS_PER_WORD).min(MAX_BLOOM_WORDS) as u32 } else { 0 };
    let question = KeyQuestion { keys, bloom_words, ranged };
    let side = Arc::new(Side { rows: rows.clone(), question, summary: OnceCell::new() });
    kinds.into_iter().map(|(columns, kind)| Narrowing { columns, side: side.clone(), kind }).collect()
}

fn add_condition(scan: &mut TableScan, condition: Filter) {
    let filter = &mut scan.for_stored_values().filter;
    *filter = template::all([condition, std::mem::replace(filter, Filter::TRUE)]);
}

impl Narrowing {
    pub fn of_columns(&self, origin: impl Fn(&usize) -> Option<usize>) -> Option<Self> {
        Some(Self { columns: self.columns.iter().map(origin).collect::<Option<_>>()?, ..self.clone() })
    }

    /// Narrows a scan of about so many `rows`, whose result has the columns. It must have no top.
    pub async fn apply(
        &self,
        stages: &dyn Stages,
        (scan, rows): (&mut TableScan, f64),
        partners: &mut Vec<PartnerFilter>,
    ) -> Result<()> {
        let (Output::Groups { keys: outputs, .. } | Output::Rows(outputs)) = &scan.scan.output;
        let is_plain = |it: &&Expr| matches!(it, Expr::Column(column) if column.kind == column.kind.stored());
        let keys: Option<Vec<_>> = self.columns.iter().map(|it| outputs.get(*it).filter(is_plain).cloned()).collect();
        let Side { rows: side, question, summary } = &*self.side;
        let Some(mut keys) = keys.filter(|_| scan.stages.is_empty() && side.rows as f64 * LEAST_RATIO <= rows) else {
            return Ok(());
        };
        let summary = summary.get_or_try_init(|| stages.summarise(side, question)).await?;
        match self.kind {
            Kind::Keys if keys.len() == 1 && side.rows <= MAX_LISTED_KEYS && side.bytes <= MAX_LISTED_BYTES => {
                let listed = self.list(stages, keys[0].kind()).await?;
                add_condition(scan, template::one_of(keys.remove(0), listed));
            }
            Kind::Keys => partners.push(PartnerFilter { keys, bloom: summary.bloom.clone() }),
            Kind::Range { place, shifts: [below, above] } => {
                let (least, greatest) = summary.ranges[place];
                let least = below.map_or(i64::MIN, |it| least.saturating_add(it));
                let greatest = above.map_or(i64::MAX, |it| greatest.saturating_add(it));
                match keys.remove(0) {
                    _ if least > greatest => add_condition(scan, Filter::FALSE),
                    Expr::Column(column) if column.name == TIME => {
                        let [from, to] = [least, greatest.saturating_add(1)]
                            .map(|it| it.clamp(Interval::ALL.from, Interval::ALL.to));
                        scan.intervals = scan.intervals.intersect(&Interval::new(from, to).into());
                    }
                    key => {
                        add_condition(
                            scan,
                            Filter::Range(key, Included(Value::Long(least)), Included(Value::Long(greatest))),
                        );
                    }
                }
            }
        }
        Ok(())
    }

    /// The values of the side's only key.
    async fn list(&self, stages: &dyn Stages, kind: ColumnType) -> Result<Vec<Value>> {
        let mut listed = Vec::new();
        for page in stages.fetch(&self.side.rows).await? {
            let mut reader = PageReader::new(&page);
            while let Some(rows) = reader.next_rows().map_err(damaged)? {
                let keys = rows.into_array(self.side.question.keys[0] as usize, &kind.arrow()).map_err(damaged)?;
                for row in (0..keys.len()).filter(|row| keys.is_valid(*row)) {
                    let value = ScalarValue::try_from_array(&keys, row).ok().as_ref().and_then(values::value);
                    listed.push(value.expect("a stored column has only values of stored types"));
                }
            }
        }
        Ok(listed)
    }
}
