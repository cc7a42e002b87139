//! Samples known populations many times over, and counts how often the bounds hold. `--nocapture` prints the shares.

use super::*;
use baton_types::sample::{inverse_probability, weight_of};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const LEVEL: u8 = 4;
const INVERSE: f64 = (1 << LEVEL) as f64;
const TRIALS: usize = 1_000;

type Distribution = fn(&mut StdRng) -> f64;

const DISTRIBUTIONS: [(&str, Distribution); 7] = [
    ("ones", |_| 1.0),
    ("narrow", |rng| rng.random_range(999.0..1_001.0)),
    ("log-uniform", |rng| rng.random_range(0.0..6.0_f64).exp()),
    ("Pareto", pareto),
    ("mostly zero", |rng| if rng.random_bool(0.02) { 500.0 } else { 0.0 }),
    ("both signs", |rng| rng.random_range(-50.0..51.0)),
    ("rare refunds", |rng| if rng.random_bool(0.003) { -2_000.0 } else { 10.0 }),
];

/// Its mean is finite, and its variance is not.
fn pareto(rng: &mut StdRng) -> f64 {
    rng.random::<f64>().powf(-1.0 / 1.2)
}

/// Values with their inverse probabilities.
struct Population {
    rows: Vec<(f64, f64)>,
    values: Span,
    reach: Span,
}

impl Population {
    fn new(values: Vec<f64>, is_weighted: bool) -> Self {
        let scale_log2 =
            (values.iter().map(|x| x.abs()).sum::<f64>() / values.len() as f64 + 1e-9).log2().ceil() as i16;
        let inverse = |x| inverse_probability(LEVEL, if is_weighted { weight_of(x, scale_log2) } else { 0 });
        let range = values.iter().map(|x| Span::point(*x)).fold(Span::EMPTY, Span::hull);
        let most = if is_weighted { f64::from(scale_log2).exp2() } else { f64::INFINITY };
        let reach = range.hull(Span::ZERO).intersect(Span::new(-most, most)).scaled(INVERSE);
        Self { rows: values.into_iter().map(|x| (x, inverse(x))).collect(), values: range, reach }
    }

    fn sum(&self) -> f64 {
        self.rows.iter().map(|(x, _)| x).sum()
    }

    /// The sum over the count, from one sample.
    fn sample(&self, rng: &mut StdRng) -> Ratio {
        let empty = |reach| Total { estimate: 0.0, variance: 0.0, reach, floor: f64::NEG_INFINITY };
        let (mut sum, mut count, mut covariance) = (empty(self.reach), empty(Span::new(0.0, INVERSE)), 0.0);
        count.floor = 0.0;
        for (x, u) in self.rows.iter().filter(|(_, u)| rng.random::<f64>() * u < 1.0) {
            for (total, x) in [(&mut sum, *x), (&mut count, 1.0)] {
                total.estimate += u * x;
                total.variance += u * (u - 1.0) * x * x;
            }
            covariance += u * (u - 1.0) * x;
            count.floor += 1.0;
        }
        Ratio { dividend: sum, divisor: count, covariance, averaged: Some(self.values) }
    }
}

fn share(holds: impl Iterator<Item = bool>) -> f64 {
    let (held, all) = holds.fold((0, 0), |(held, all), holds| (held + usize::from(holds), all + 1));
    held as f64 / all as f64
}

fn holds(span: Span, truth: f64) -> bool {
    let slack = truth.abs() * 1e-9;
    span.low - slack <= truth && truth <= span.high + slack
}

#[test]
fn bounds_hold_for_sums_counts_and_averages_of_any_size_and_shape() {
    let mut rng = StdRng::seed_from_u64(1);
    for (name, distribution) in DISTRIBUTIONS {
        for (rows, is_weighted) in
            [5, 40, 200, 1_500, 12_000].into_iter().flat_map(|rows| [(rows, false), (rows, true)])
        {
            let population = Population::new((0..rows).map(|_| distribution(&mut rng)).collect(), is_weighted);
            let (sum, count) = (population.sum(), f64::from(rows));
            let samples: Vec<_> = (0..TRIALS).map(|_| population.sample(&mut rng)).collect();
            let coverage = |bounds: fn(&Ratio) -> Span, truth| share(samples.iter().map(|it| holds(bounds(it), truth)));
            let found = [
                coverage(|it| it.dividend.bounds(ORDINARY_Z), sum),
                coverage(|it| it.divisor.bounds(ORDINARY_Z), count),
                coverage(|it| it.bounds(ORDINARY_Z), sum / count),
                coverage(|it| Ratio { averaged: None, ..*it }.bounds(ORDINARY_Z), sum / count),
            ];
            println!("{name}, {rows} rows, weighted {is_weighted}: {found:?}");
            assert!(
                found.iter().all(|share| *share >= CONFIDENCE),
                "{name}, {rows} rows, weighted {is_weighted}: {found:?}"
            );
        }
    }
}

#[test]
fn a_total_is_at_most_three_times_as_wide_as_a_plain_samples() {
    let mut rng = StdRng::seed_from_u64(2);
    for (name, distribution) in DISTRIBUTIONS {
        for is_weighted in [false, true] {
            let population = Population::new((0..100_000).map(|_| distribution(&mut rng)).collect(), is_weighted);
            // The textbook interval of an unweighted sample with as many rows, given the true variance.
            let inverse = population.rows.len() as f64 / population.rows.iter().map(|(_, u)| 1.0 / u).sum::<f64>();
            let plain = 2.0 * 1.96 * population.rows.iter().map(|(x, _)| (inverse - 1.0) * x * x).sum::<f64>().sqrt();
            let bounds = (0..20).map(|_| population.sample(&mut rng).dividend.bounds(ORDINARY_Z));
            let times = bounds.map(|it| it.high - it.low).sum::<f64>() / 20.0 / plain;
            println!("{name}, weighted {is_weighted}: {times:.2} times as wide");
            // One row has most of an unweighted Pareto sum's variance, and honest bounds must allow for several like it.
            assert!(times <= 3.0 || (name == "Pareto" && !is_weighted), "{name}, weighted {is_weighted}: {times}");
        }
    }
}

#[test]
fn bounds_hold_among_winners_and_certain_rows_are_winners() {
    const WINNERS: usize = 20;
    type Sizes = fn(usize) -> usize;
    let shapes: [(&str, usize, Sizes); 4] = [
        ("equal", 300, |_| 1_500),
        ("equal and small", 10_000, |_| 30),
        ("a gentle slope", 300, |rank| 2_000 - 2 * rank),
        ("Zipf", 2_000, |rank| 100_000 / (rank + 1)),
    ];
    let mut rng = StdRng::seed_from_u64(3);
    for (name, groups, size) in shapes {
        let groups: Vec<_> = (0..groups).map(|rank| Population::new(vec![1.0; size(rank)], false)).collect();
        let (mut adjusted, mut ordinary, mut certain) = (Vec::new(), Vec::new(), 0);
        for _ in 0..30 {
            let mut ranked: Vec<_> = groups.iter().map(|group| (group.sample(&mut rng).divisor, group.sum())).collect();
            ranked.sort_by(|a, b| b.0.estimate.total_cmp(&a.0.estimate));
            let loser = ranked[WINNERS].0;
            for (total, truth) in &ranked[..WINNERS] {
                let deviation = (total.bounds(ORDINARY_Z).high - total.estimate) / ORDINARY_Z;
                let bounds = total.bounds(z_after_selection((total.estimate - loser.estimate) / deviation));
                adjusted.push(bounds.contains(*truth));
                ordinary.push(total.bounds(ORDINARY_Z).contains(*truth));
                if bounds.low > loser.ceiling_of_lesser() {
                    certain += 1;
                    assert!(*truth > size(WINNERS) as f64, "{name}");
                }
            }
        }
        let (adjusted, ordinary) = (share(adjusted.into_iter()), share(ordinary.into_iter()));
        println!("{name}: {adjusted:.3}, and {ordinary:.3} with ordinary bounds; {certain} certain");
        assert!(adjusted >= CONFIDENCE, "{name}: {adjusted}");
        assert!(name != "equal" || ordinary < CONFIDENCE, "the case must be one that ordinary bounds fail");
        assert_eq!(certain > 0, name == "Zipf");
    }
}

#[test]
fn the_true_quantile_lies_between_those_of_the_sample() {
    let mut rng = StdRng::seed_from_u64(4);
    for (fraction, count) in
        [0.01, 0.1, 0.5, 0.9, 0.99].into_iter().flat_map(|it| [3, 12, 60, 400, 3_000].map(|n| (it, n)))
    {
        let [low, high] =
            quantile_fractions(fraction, f64::from(count), ORDINARY_Z).map(|it| Some((it? * f64::from(count)).round()));
        let coverage = share((0..TRIALS).map(|_| {
            let below = (0..count).filter(|_| rng.random_bool(fraction)).count() as f64;
            low.is_none_or(|rank| rank <= below) && high.is_none_or(|rank| below < rank)
        }));
        assert!(coverage >= CONFIDENCE, "{fraction} of {count}: {coverage}");
        assert!(count < 3_000 || low.is_some() && high.is_some());
    }
}

#[test]
fn a_group_beyond_the_bound_for_unseen_ones_is_all_but_sure_to_be_seen() {
    let nothing = Total { estimate: 0.0, variance: 0.0, reach: Span::new(0.0, INVERSE), floor: 0.0 };
    assert!((1.0 - 1.0 / INVERSE).powf(nothing.bounds(UNSEEN_Z).high) < 1e-9);
}

/// Why the catalog keeps the true ranges of columns.
#[test]
fn a_sample_alone_cannot_bound_a_heavy_tail() {
    let mut rng = StdRng::seed_from_u64(5);
    let mut held = [Vec::new(), Vec::new(), Vec::new()];
    for _ in 0..TRIALS {
        let population = Population::new((0..12_000).map(|_| pareto(&mut rng)).collect(), false);
        let total = population.sample(&mut rng).dividend;
        // The root of the variance is a little more than the largest sampled row adds.
        let reaches = [Span::ZERO, Span::new(0.0, total.variance.sqrt()), total.reach];
        for (held, reach) in held.iter_mut().zip(reaches) {
            held.push(Total { reach, ..total }.bounds(ORDINARY_Z).contains(population.sum()));
        }
    }
    let [textbook, by_sample, by_range] = held.map(|held| share(held.into_iter()));
    println!("textbook: {textbook}; padded by the sample's largest row: {by_sample}; by the true range: {by_range}");
    assert!(textbook < CONFIDENCE && by_sample < CONFIDENCE && by_range >= CONFIDENCE);
}

#[test]
fn an_average_is_narrower_than_its_sum_over_its_count() {
    let mut rng = StdRng::seed_from_u64(6);
    for (name, distribution) in &DISTRIBUTIONS[1..] {
        let average = Population::new((0..100_000).map(|_| distribution(&mut rng)).collect(), false).sample(&mut rng);
        let divided = average.dividend.bounds(ORDINARY_Z).combine(Operator::Divide, average.divisor.bounds(ORDINARY_Z));
        let fieller = average.bounds(ORDINARY_Z);
        let times = (divided.high - divided.low) / (fieller.high - fieller.low);
        println!("{name}: dividing the bounds is {times:.2} times as wide");
        assert!(times > 0.99, "{name}: {times}");
    }
}
