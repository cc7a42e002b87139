//! Several tenants' dashboards, whose panels differ only in constants and windows.

use super::{
    events::{KEYS, Row},
    queries::{Lines, Shape, ask, column},
};
use crate::{
    cluster::Cluster,
    scenario::Change,
    world::{Dice, ms},
};
use baton_broker::QueryOptions;
use baton_types::{
    Grain, Interval, Millis, QueryId, Value,
    scan::{Expr, Filter, Output, Scan},
    time::{DAY, HOUR, MINUTE, SECOND},
};
use std::{ops::Bound, sync::Arc};
use tokio::time::sleep;

const VIEWERS: usize = 5;
const REFRESHES_BETWEEN_ERASURES: usize = 12;
/// Half of the rows have a value below this.
const MIDDLE_VALUE: i64 = 1 << 39;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Chart {
    Totals,
    Top,
    Series(Millis),
    /// Counts all rows, but sums only the values below the middle.
    LowValues,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Panel {
    chart: Chart,
    /// A bit for each key that it shows.
    keys: u64,
    /// Whether a row filter selects those keys, and not the panel's own condition.
    is_restricted: bool,
}

impl Chart {
    fn draw(dice: &Dice) -> Self {
        dice.one_of([Chart::Totals, Chart::Top, Chart::Series(MINUTE), Chart::Series(DAY), Chart::LowValues])
    }
}

impl Panel {
    pub fn draw(dice: &Dice) -> Self {
        Self::draw_of(Chart::draw(dice), dice)
    }

    fn draw_of(chart: Chart, dice: &Dice) -> Self {
        Self { chart, keys: 1 + dice.below((1 << KEYS) - 1), is_restricted: dice.chance(0.5) }
    }

    fn shows(self, key: i64) -> bool {
        self.keys & (1 << key) != 0
    }

    pub fn scan(self) -> Scan {
        let mut scan = if self.chart == Chart::Top { Shape::Top } else { Shape::Totals }.scan();
        let Output::Groups { keys, aggregates } = &mut scan.output else { unreachable!("both have groups") };
        match self.chart {
            Chart::Totals | Chart::Top => {}
            Chart::Series(step) => keys.push(Expr::TimeFloor(Grain::every(step))),
            Chart::LowValues => {
                let middle = Bound::Excluded(Value::Long(MIDDLE_VALUE));
                aggregates[1].filter = Filter::Range(column("value"), Bound::Unbounded, middle);
            }
        }
        let shown = (0..KEYS as i64).filter(|key| self.shows(*key)).map(|key| Value::String(key.to_string()));
        let shown = Filter::In(column("key"), shown.collect());
        Scan { filter: if self.is_restricted { Filter::restricted(shown, Filter::TRUE) } else { shown }, ..scan }
    }

    pub fn outlives_raw_rows(self) -> bool {
        !self.is_restricted && matches!(self.chart, Chart::Totals | Chart::Top | Chart::Series(DAY))
    }

    pub fn expected(self, rows: Vec<Row>) -> Lines {
        let rows = rows.into_iter().filter(|row| self.shows(row.key));
        let (shape, rows): (_, Vec<_>) = match self.chart {
            Chart::Totals => (Shape::Totals, rows.collect()),
            Chart::Top => (Shape::Top, rows.collect()),
            Chart::Series(step) => {
                (Shape::ByKey, rows.map(|row| Row { key: row.time - row.time.rem_euclid(step), ..row }).collect())
            }
            Chart::LowValues => {
                let low = |row: Row| Row { extra: Some(row.value).filter(|value| *value < MIDDLE_VALUE), ..row };
                (Shape::Extra, rows.map(low).collect())
            }
        };
        shape.expected(rows.into_iter())
    }
}

/// A window of some length, whose ends are rounded down to their steps.
#[derive(Clone, Copy)]
struct Window {
    length: Millis,
    start_step: Millis,
    end_step: Millis,
    /// How long before now it ends.
    behind: Millis,
}

impl Window {
    fn draw(dice: &Dice) -> Self {
        let (length, start_step) = dice.one_of([
            (8 * SECOND, SECOND),
            (5 * MINUTE, SECOND),
            (40 * MINUTE, SECOND),
            (5 * HOUR, 10 * SECOND),
            (60 * DAY, HOUR),
        ]);
        let (end_step, behind) =
            (dice.one_of([1, SECOND, SECOND, 5 * SECOND]), dice.one_of([0, 0, 0, 3 * SECOND, -9 * DAY]));
        Self { length, start_step, end_step, behind }
    }

    fn at(self, now: Millis) -> Interval {
        let floor = |time: Millis, step| time - time.rem_euclid(step);
        Interval::new(floor(now - self.length, self.start_step), floor(now - self.behind, self.end_step))
    }
}

/// Open loop: it does not wait for answers. Runs until it is dropped.
pub async fn keep_watching(cluster: &Arc<Cluster>) {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    let chart = Chart::draw(dice);
    let viewer = || {
        let panel = Panel::draw_of(chart, dice);
        (Panel { keys: if dice.chance(0.7) { 1 } else { panel.keys }, ..panel }, Window::draw(dice))
    };
    let mut viewers: Vec<_> = (0..VIEWERS).map(|_| viewer()).collect();
    loop {
        let is_quiet_spell = dice.chance(0.015);
        sleep(if is_quiet_spell { dice.duration(2_000, 20_000) } else { dice.duration(10, 600) }).await;
        let seat = &mut viewers[dice.below(VIEWERS as u64) as usize];
        if dice.chance(0.05) {
            *seat = viewer();
        }
        let (timeout, allow_partial) = (ms(dice.one_of([2_000, 10_000])), dice.chance(0.5));
        let options = QueryOptions { timeout, allow_partial, ..QueryOptions::new(QueryId(dice.word())) };
        let delay = if dice.chance(0.05) { dice.spread(100, 8_000) as Millis } else { 0 };
        world.start(ask(cluster.clone(), Shape::Panel(seat.0), None, seat.1.at(world.now() - delay), options));
    }
}

/// Erases a few of a panel's rows between two of its refreshes, in the seeds that have deletions. The second refresh then needs
/// both live rows and a correction, which chance alone seldom brings about. Runs until it is dropped.
pub async fn keep_erasing(cluster: &Arc<Cluster>) {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    if !cluster.scenario.dashboards || !cluster.scenario.changes.contains(&Change::Delete) || dice.chance(0.5) {
        return;
    }
    let panel = Shape::Panel(Panel { chart: Chart::Totals, keys: 1, is_restricted: false });
    let window = Window { length: 40 * MINUTE, start_step: SECOND, end_step: SECOND, behind: 0 };
    loop {
        for _ in 0..REFRESHES_BETWEEN_ERASURES {
            let options = QueryOptions::new(QueryId(dice.word()));
            world.start(ask(cluster.clone(), panel, None, window.at(world.now()), options));
            sleep(dice.duration(100, 1_000)).await;
        }
        let from = world.now() - dice.spread(3_000, 10_000) as Millis;
        cluster.erase(0, Interval::new(from, from + 2 * SECOND)).await;
    }
}
