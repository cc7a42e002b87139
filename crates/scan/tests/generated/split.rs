//! A scan that is split gives what it gives whole, even if some of its parts are refused.

use crate::{draw::Draw, files, for_each_seed, lines, reference::number};
use arrow_array::RecordBatch;
use baton_scan::{Input, Limits, Partial, run_here, split};
use baton_types::{
    Column, ColumnType, QueryError, Value,
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
};
use futures::executor::block_on;
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

struct Files<'a> {
    inputs: &'a [Input],
    reads: AtomicUsize,
    /// Which read is refused, and how. It is one of the shares, if there are enough reads.
    refusal: (usize, QueryError),
}

impl split::Source for Files<'_> {
    async fn read<T: Send + 'static>(
        &self,
        scan: Arc<Scan>,
        _: usize,
        reduce: impl FnOnce(Partial) -> Result<T, QueryError> + Send + 'static,
    ) -> Result<T, QueryError> {
        if self.reads.fetch_add(1, Relaxed) == self.refusal.0 {
            return Err(self.refusal.1.clone());
        }
        let mut total = Partial::empty(&scan);
        for input in self.inputs.chunks(1) {
            total.merge(&scan, &run_here(&scan, input, Limits::default())?.0);
        }
        reduce(total)
    }

    async fn work<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        work()
    }
}

/// Makes it likely to be split in each of the ways.
pub fn sharpen(draw: &mut Draw, scan: &mut Scan) {
    let Output::Groups { keys, aggregates } = &mut scan.output else { return };
    let column = |(name, kind): (&str, _)| Expr::Column(Column { name: name.into(), kind });
    let (name, numbers) =
        (column(("name", ColumnType::String)), [("small", ColumnType::Long), ("ratio", ColumnType::Double)]);
    let function = draw.pick(&[Function::Rows, Function::Sum(column(numbers[0])), Function::Sum(column(numbers[1]))]);
    let function = draw.pick(&[function.clone(), function, Function::CountDistinct(name.clone())]);
    keys.extend(Some(name).filter(|_| draw.below(2) == 0));
    let filter = aggregates.first().map_or(Filter::TRUE, |it| it.filter.clone());
    let column = keys.len() + aggregates.len();
    aggregates.push(Aggregate { function, filter });
    scan.top = Some(draw.winners_by(column));
}

pub fn assert_same_winners(scan: &Scan, whole: &RecordBatch, parts: &RecordBatch) {
    let near = |(a, b): (&Value, &Value)| a == b || (number(a) - number(b)).abs() <= 1e-9 * number(a).abs().max(1.0);
    let alike = |a: &Vec<Value>, b: &Vec<Value>| a.iter().zip(b).all(near);
    let (whole, parts) = (lines(whole), lines(parts));
    assert_eq!(whole.len(), parts.len(), "{scan:?}");
    for (wanted, got) in whole.iter().zip(&parts) {
        // Sums of doubles that differ only by rounding may sort either way.
        let ranked = (wanted.last().unwrap(), got.last().unwrap());
        let tied = matches!(ranked.0, Value::Double(it) if it.is_finite()) && near(ranked);
        assert!(alike(wanted, got) || tied, "{got:?} is not {wanted:?}; {scan:?}");
    }
}

#[test]
fn split_scans_agree_with_whole_ones() {
    let (in_two, in_shares) = (AtomicUsize::new(0), AtomicUsize::new(0));
    for_each_seed(|seed| {
        let mut draw = Draw::new(seed);
        let spec = draw.table();
        let inputs: Vec<_> = files(&mut draw, &spec).into_iter().map(|file| file.0).collect();
        for _ in 0..40 {
            let mut scan = draw.scan(&[]);
            sharpen(&mut draw, &mut scan);
            let whole =
                run_here(&scan, &inputs, Limits::default()).map_err(Into::into).and_then(|it| it.0.finish(&scan));
            let (true, Ok(whole)) = (split::applies(&scan), whole) else { continue };
            let refusal = draw.pick(&[QueryError::TooLarge, QueryError::Overloaded])(String::new());
            let source = Files { inputs: &inputs, reads: AtomicUsize::new(0), refusal: (3 + draw.below(6), refusal) };
            let parts = match block_on(split::answer(&source, &scan, draw.pick(&[1 << 17, 1 << 19]))) {
                // A part that is too large is no reason to give up.
                Err(QueryError::TooLarge(why)) if why.contains("has about") => continue,
                Err(QueryError::Overloaded(_)) => continue,
                parts => parts.unwrap_or_else(|error| panic!("{error}; seed {seed}: {scan:?}")),
            };
            assert_same_winners(&scan, &whole, &parts);
            if source.reads.into_inner() <= 2 { &in_two } else { &in_shares }.fetch_add(1, Relaxed);
        }
    });
    assert!(in_two.into_inner() > 50 && in_shares.into_inner() > 50);
}
