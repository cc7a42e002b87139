//! The orders that samples are kept in. An estimate that can skip rows reads a denser level within its budget, and so is
//! more precise.
//!
//! The densest level has most of the bytes, and is kept in the first order alone, so that one gets indexes. Each further
//! order is a cheap copy of the sparser levels.

use super::{Round, Use};
use crate::workload::{Demand, Workload};
use baton_catalog::INDEXED_ROW_COST;
use baton_types::{
    ChoiceId, Layout,
    sample::{LEVEL_STEP, Ladder},
};

/// The share of a sample's bytes that its sparser levels have.
const SPARSER_LEVELS_SHARE: f64 = 1.0 / (1 << LEVEL_STEP) as f64;
/// What an index adds to the bytes of a sample.
const INDEX_BYTES_SHARE: f64 = 0.05;
/// Reading less than this share of the rows gains no more, since the answer is then mostly exact.
const MIN_SHARE_READ: f64 = 1e-3;
/// The shares of the reading that must be saved: by each order or index, and by a design that gives up what was built.
const STEP_GAIN: f64 = 0.05;
const REPLACEMENT_GAIN: f64 = 0.3;

/// The share of a sample's rows that a demand reads in this layout.
fn share_read(workload: &Workload, demand: &Demand, layout: &Layout) -> f64 {
    let selectivity = |name: &String| Some(demand.pick(workload.position(name)?)?.selectivity);
    let sorted: f64 = layout.sort_by.iter().map_while(selectivity).product();
    layout.indexes.iter().filter_map(selectivity).map(|share| share * INDEXED_ROW_COST).fold(sorted, f64::min)
}

fn bytes_in_orders(orders: &[Layout]) -> f64 {
    let shares = std::iter::once(1.0).chain(std::iter::repeat(SPARSER_LEVELS_SHARE));
    orders.iter().zip(shares).map(|(order, share)| share * (1.0 + INDEX_BYTES_SHARE * order.indexes.len() as f64)).sum()
}

impl Round<'_> {
    fn all_orders(&self, chosen: &[Layout]) -> Vec<Layout> {
        let orders = [&self.declared().orders, chosen].concat();
        if orders.is_empty() { vec![self.inputs.table.physical.spec.layout()] } else { orders }
    }

    /// The geometric mean of the shares that the demands read. An arithmetic one would ignore the small tenants.
    /// Each demand counts once as if it read the densest level, and once as if it read another.
    fn reading(&self, chosen: &[Layout]) -> f64 {
        let (orders, demands) = (self.all_orders(chosen), &self.workload.demands);
        let logarithm = |demand, orders: &[Layout]| {
            let least = orders.iter().map(|it| share_read(&self.workload, demand, it)).fold(1.0, f64::min);
            least.max(MIN_SHARE_READ).ln()
        };
        let of_both = |demand| (logarithm(demand, &orders[..1]) + logarithm(demand, &orders)) / 2.0;
        let logarithms: f64 = demands.iter().map(|it| it.weight * of_both(it)).sum();
        (logarithms / demands.iter().map(|it| it.weight).sum::<f64>().max(f64::MIN_POSITIVE)).exp()
    }

    /// The size of the samples in the declared and the `chosen` orders, in units of a first order without indexes.
    pub(super) fn bytes(&self, chosen: &[Layout]) -> f64 {
        bytes_in_orders(&[&self.declared().orders, chosen].concat()).max(1.0)
    }

    /// `room` is the budget, in the units of [`Self::bytes`].
    fn has_room(&self, chosen: &[Layout], room: f64) -> bool {
        self.declared().orders.len() + chosen.len() <= Ladder::MAX_ENTRIES && self.bytes(chosen) <= room
    }

    /// Adds the order or the index that saves most for its bytes, for as long as one fits and saves enough.
    fn extended(&self, mut chosen: Vec<Layout>, columns: &[&String], room: f64) -> Vec<Layout> {
        loop {
            let (reading, bytes) = (self.reading(&chosen), self.bytes(&chosen));
            let mut steps = Vec::new();
            for &name in columns {
                steps.push([chosen.clone(), vec![sorted_by(name)]].concat());
                let mut indexed = chosen.clone();
                if let Some(first) = indexed.first_mut() {
                    first.indexes.push(name.clone());
                    steps.push(indexed);
                }
            }
            steps.retain(|step| self.has_room(step, room) && self.reading(step) < (1.0 - STEP_GAIN) * reading);
            let worth = |step: &[Layout]| (reading / self.reading(step)).ln() / (self.bytes(step) - bytes);
            match steps.into_iter().max_by(|a, b| worth(a).total_cmp(&worth(b))) {
                Some(best) => chosen = best,
                None => return chosen,
            }
        }
    }

    /// The chosen orders, less what has not been needed for days and what no longer fits.
    fn orders_that_stay(&self, uses: &[Use], room: f64) -> Vec<Layout> {
        let is_needed = |name: &String| !self.is_idle(&ChoiceId::SampleOrder(name.clone()), name, uses);
        let mut orders = self.chosen.orders.clone();
        orders.iter_mut().for_each(|order| order.indexes.retain(is_needed));
        orders.retain(|order| order.seekable_columns().any(is_needed));
        while !self.has_room(&orders, room) && !orders.is_empty() {
            orders.pop();
        }
        orders
    }

    pub(super) fn choose_orders(&mut self) {
        let columns = &self.workload.columns;
        let uses = self.uses(|demand| demand.picks.iter().map(|pick| &columns[pick.column].column).collect());
        let due: Vec<_> = uses.iter().filter(|it| it.is_due).map(|it| &it.column.name).collect();
        let room = self.inputs.policy.sample_bytes_share / self.bytes_share_of_an_order();

        let staying = self.orders_that_stay(&uses, room);
        let (kept, gain) = if staying.is_empty() && self.declared().orders.is_empty() {
            (staying, STEP_GAIN)
        } else {
            (self.extended(staying, &due, room), REPLACEMENT_GAIN)
        };
        let starts = due.iter().map(|name| vec![sorted_by(name)]).filter(|start| self.has_room(start, room));
        let fresh = starts.map(|start| self.extended(start, &due, room));
        let best = fresh.min_by(|a, b| self.reading(a).total_cmp(&self.reading(b)));
        let orders = best.filter(|best| self.reading(best) < (1.0 - gain) * self.reading(&kept)).unwrap_or(kept);

        let (before, after) = (self.reading(&self.chosen.orders), self.reading(&orders));
        let old: Vec<_> = self.chosen.orders.iter().flat_map(Layout::seekable_columns).collect();
        let is_new = |it: &&Use| {
            let name = &it.column.name;
            !old.contains(&name) && orders.iter().flat_map(Layout::seekable_columns).any(|it| it == name)
        };
        let reason = |asked: &Use| {
            let (percent, times) = (asked.percent(), before / after);
            let text = format!(
                "{percent} pick its values. With all that was chosen then, a typical estimate reads {times:.1} times less"
            );
            (ChoiceId::SampleOrder(asked.column.name.clone()), text)
        };
        let reasons: Vec<_> = uses.iter().filter(is_new).map(reason).collect();
        self.reasons.extend(reasons);
        self.chosen.orders = orders;
    }
}

fn sorted_by(name: &str) -> Layout {
    Layout { sort_by: vec![name.to_owned()], indexes: Vec::new() }
}
