//! Whatever sieve a top-N goes through, a result that is called exact is the result.

use crate::{
    draw::Draw,
    files, for_each_seed, run_apart,
    split::{assert_same_winners, sharpen},
    summarise,
};
use baton_scan::{
    Input, Limits, Partial, Pool,
    sieve::{Sizes, Verdict, conclude},
    summary,
};
use baton_types::scan::{Output, Scan, Sieve};
use futures::executor::block_on;
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

const SIZES: Sizes = Sizes { sampled_rows_per_winner: 20, buckets_per_winner: 16, few_groups: 2 };

#[derive(Default)]
struct Tally {
    proved: AtomicUsize,
    unproved: AtomicUsize,
}

/// Through arbitrary sieves, through two at once, and through those that a trial leads to.
fn try_sieves(draw: &mut Draw, pool: &Pool, scan: &Scan, inputs: &[Input], tally: &Tally) {
    let (Some(trial), Ok(whole)) =
        (SIZES.trial(scan, 9, 1.0), run_apart(draw, scan, inputs).and_then(|it| it.finish(scan)))
    else {
        return;
    };
    let judge = |scan: &Scan, partial: Partial| match conclude(&partial, scan).unwrap() {
        Verdict::Exact(result) => {
            assert_same_winners(scan, &whole, &result);
            tally.proved.fetch_add(usize::from(partial.finish(scan).is_err()), Relaxed);
            None
        }
        Verdict::Again(sieve) => {
            tally.unproved.fetch_add(1, Relaxed);
            sieve
        }
    };
    let arbitrary = |draw: &mut Draw| {
        let (bits, closed) = (draw.pick(&[1, 4, 8, 12]), draw.pick(&[2, 4, 30]));
        Scan {
            sieve: Some(Sieve { bits, open: (0..1 << bits).filter(|_| draw.below(closed) > 0).collect() }),
            ..scan.clone()
        }
    };
    for _ in 0..3 {
        let (one, other) = (arbitrary(draw), arbitrary(draw));
        judge(&one, run_apart(draw, &one, inputs).unwrap());
        let (other, mut mixed) = (draw.pick(&[scan, &other]), run_apart(draw, &one, &inputs[..3]).unwrap());
        mixed.absorb(scan, run_apart(draw, other, &inputs[3..]).unwrap());
        judge(&one, mixed);
    }
    let run = |scan: &Scan, trial| {
        block_on(pool.run(Arc::new(scan.clone()), inputs.to_vec(), Limits { trial, ..Limits::default() })).unwrap().0
    };
    let mut next = judge(scan, run(scan, Some(trial)));
    for _ in 0..2 {
        let sifted = Scan { sieve: next, ..scan.clone() };
        next = judge(&sifted, run(&sifted, None));
    }
}

#[test]
fn sifted_scans_agree_with_whole_ones() {
    let (pools, of_rows, of_summaries) = ([Pool::inline(), Pool::new(3, 1 << 30)], Tally::default(), Tally::default());
    for_each_seed(|seed| {
        let (mut draw, pool) = (Draw::new(seed), &pools[seed as usize % 2]);
        let spec = draw.table();
        let inputs: Vec<_> = files(&mut draw, &spec).into_iter().map(|file| file.0).collect();
        for _ in 0..40 {
            let mut scan = draw.scan(&[]);
            sharpen(&mut draw, &mut scan);
            let parts: Vec<_> = inputs.iter().map(|whole| draw.part_of(whole)).collect();
            try_sieves(&mut draw, pool, &scan, &parts, &of_rows);
        }

        let (definition, level) = draw.summary();
        let summaries: Vec<_> = inputs.iter().map(|it| summarise(&spec, &definition, level, it.clone())).collect();
        let measured = definition.aggregates.iter().filter_map(|it| spec.column(it.column()?).cloned());
        let measured: Vec<_> = measured.collect();
        draw.columns.retain(|column| definition.by.contains(&column.name));
        for _ in 0..200 {
            let mut scan = draw.scan(&measured);
            let Output::Groups { keys, aggregates } = &scan.output else { continue };
            let last = (keys.len() + aggregates.len()).saturating_sub(1);
            scan.top = Some(draw.winners_by(last));
            if summary::answers(&definition, &scan) {
                try_sieves(&mut draw, pool, &scan, &summaries, &of_summaries);
            }
        }
    });
    for Tally { proved, unproved } in [of_rows, of_summaries] {
        assert!(proved.into_inner() > 100 && unproved.into_inner() > 100);
    }
}
