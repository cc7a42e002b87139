//! Chooses the sample that an estimate reads, from the scan and one version of the table alone.

use crate::{Plan, Table, choose::Chooser};
use baton_types::{
    Intervals, Summary,
    sample::{self, Ladder, Method, Need, Sampling},
    scan::Scan,
};

impl Table {
    /// See [`baton_types::Snapshot::sampling`]. `answers` says whether a summary answers a scan.
    pub fn sampling(
        &self,
        scan: &Scan,
        intervals: &Intervals,
        need: &Need,
        row_budget: u64,
        answers: impl Fn(&Summary, &Scan) -> bool,
    ) -> Option<Sampling> {
        let exact = self.plan(scan, intervals, |summary| answers(summary, scan));
        if self.rows_read(scan, &exact) <= row_budget as f64 {
            return None;
        }
        let method = self.method_for(need)?;
        let rows = self.rows_read(scan, &self.plan(scan, intervals, |_| false));
        let fits = |level: &u8| rows / sample::inverse_probability(*level, 0) <= row_budget as f64;
        Some(Sampling { method, level: sample::levels().find(fits).unwrap_or(sample::LAST_LEVEL) })
    }

    fn method_for(&self, need: &Need) -> Option<Method> {
        match need {
            Need::Rows => self.physical.ladder.methods(&self.spec).into_iter().next(),
            Need::Values(column) => {
                Ladder::can_sample_values_of(column.kind).then(|| Method::Values { column: column.clone() })
            }
        }
    }

    fn rows_read(&self, scan: &Scan, plan: &Plan) -> f64 {
        let chooser = Chooser::new(self, scan, baton_types::Interval::ALL, |_| false);
        let in_tails = plan.tails.iter().map(|piece| {
            let stretches = self.tails[piece.partition.0 as usize].stretches_in(&piece.offsets);
            stretches.iter().flat_map(|stretch| &stretch.files).map(|file| file.rows()).sum::<u64>()
        });
        plan.parts.iter().map(|planned| chooser.rows_read(planned)).sum::<f64>() + in_tails.sum::<u64>() as f64
    }
}
