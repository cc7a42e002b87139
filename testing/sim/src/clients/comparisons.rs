//! Dashboards that compare two periods, and whose windows slide a little in every refresh. Some of them lie where late events,
//! loads and deletions go, so that what a broker has read ahead is changed under it.

use super::{
    dashboards::Panel,
    events::{HAUNT_LENGTH, HAUNTS, Row},
    queries::{Lines, Shape, ask, column},
};
use crate::{
    cluster::Cluster,
    world::{World, ms},
};
use baton_broker::QueryOptions;
use baton_types::{
    ColumnType, Interval, Intervals, Millis, QueryId, TIME, Value,
    scan::{Expr, Filter, Output, Scan},
    time::{HOUR, MINUTE, SECOND},
};
use std::{ops::Bound, sync::Arc};
use tokio::time::sleep;

const VIEWERS: usize = 4;

/// Totals of all keys, without the time in `gap`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Comparison {
    gap: Interval,
    /// Where the later period starts.
    since: Millis,
    /// Whether the period is a key. If not, all rows are counted, and only the later period's are summed.
    is_by_period: bool,
}

impl Comparison {
    pub fn intervals(self, window: Interval) -> Intervals {
        Intervals::from(window).subtract(&self.gap.into())
    }

    pub fn scan(self) -> Scan {
        let mut scan = Shape::Totals.scan();
        let Output::Groups { keys, aggregates } = &mut scan.output else { unreachable!("totals are groups") };
        let is_later = Filter::Range(column(TIME), Bound::Included(Value::Long(self.since)), Bound::Unbounded);
        let number = |it| Expr::Literal(Value::Long(it), ColumnType::Long);
        match self.is_by_period {
            true => keys.push(Expr::Case(vec![(is_later, number(1))], Box::new(number(0)))),
            false => aggregates[1].filter = is_later,
        }
        scan
    }

    pub fn expected(self, rows: Vec<Row>) -> Lines {
        let marked = |row: Row| {
            let is_later = row.time >= self.since;
            Row { key: is_later.into(), extra: is_later.then_some(row.value), ..row }
        };
        let rows: Vec<_> = rows.into_iter().filter(|row| !self.gap.contains(row.time)).map(marked).collect();
        if self.is_by_period { Shape::ByKey } else { Shape::Extra }.expected(rows.into_iter())
    }
}

struct Viewer {
    /// Without one, it makes a comparison.
    panel: Option<Panel>,
    has_gap: bool,
    is_by_period: bool,
    window: Interval,
    /// The window's ends are multiples of this.
    step: Millis,
    /// It slides by up to so much in each refresh, or with the clock.
    stride: Option<Millis>,
}

impl Viewer {
    fn draw(world: &World) -> Self {
        let dice = &world.dice;
        let (length, step) = (dice.one_of([20 * SECOND, 10 * MINUTE, 2 * HOUR, 13 * HOUR]), dice.one_of([1, SECOND]));
        let haunt = world.origin + dice.one_of(HAUNTS) + dice.below(HAUNT_LENGTH as u64) as Millis;
        let from = dice.one_of([haunt, haunt - length, world.origin - 5 * SECOND]);
        Self {
            panel: dice.chance(0.5).then(|| Panel::draw(dice)),
            has_gap: dice.chance(0.5),
            is_by_period: dice.chance(0.5),
            window: Interval::new(from, from + length),
            step,
            stride: dice.one_of([None, Some(SECOND), Some(MINUTE), Some(MINUTE)]),
        }
    }

    fn refresh(&mut self, world: &World) -> (Shape, Interval) {
        let slide = self.stride.map_or(world.now() - self.window.to, |most| world.dice.below(most as u64) as Millis);
        self.window = Interval::new(self.window.from + slide, self.window.to + slide);
        let (from, length) = (self.window.from - self.window.from.rem_euclid(self.step), self.window.length());
        let since = from + length / 2;
        let gap = Interval::new(since - if self.has_gap { length / 10 } else { 0 }, since);
        let comparison = Shape::Comparison(Comparison { gap, since, is_by_period: self.is_by_period });
        (self.panel.map_or(comparison, Shape::Panel), Interval::new(from, from + length))
    }
}

/// Open loop: it does not wait for answers. Runs until it is dropped.
pub async fn keep_comparing(cluster: &Arc<Cluster>) {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    let mut viewers: Vec<_> = (0..VIEWERS).map(|_| Viewer::draw(world)).collect();
    loop {
        sleep(dice.duration(1, 500)).await;
        let viewer = &mut viewers[dice.below(VIEWERS as u64) as usize];
        if dice.chance(0.06) {
            *viewer = Viewer::draw(world);
        }
        let (timeout, allow_partial) = (ms(dice.one_of([2_000, 10_000])), dice.chance(0.5));
        let options = QueryOptions { timeout, allow_partial, ..QueryOptions::new(QueryId(dice.word())) };
        let (shape, window) = viewer.refresh(world);
        world.start(ask(cluster.clone(), shape, None, window, options));
    }
}
