//! Cuts a stage's partitions into tasks, and gives those to servers. Both only decide how long the stage takes.

use baton_scan::partitioned::PARTITIONS;
use baton_types::shuffle::Share;
use baton_wire::FragmentTask;
use std::{cmp::Reverse, ops::Range};

/// A task of this many rows takes far longer than it takes to start, and its hash tables fit a core's cache.
const TASK_ROWS: u64 = 1 << 17;
/// Fewer rows than this are not worth a further core.
const LEAST_TASK_ROWS: u64 = 1 << 15;
/// Each task reads the whole inputs anew, so it should have this many times their rows.
const ROWS_PER_WHOLE_ROW: u64 = 32;
/// A stage with enough rows has at least this many tasks for each server, whose cores a broker does not know.
const TASKS_PER_SERVER: u64 = 16;
/// As [`TASKS_PER_SERVER`], for a costly stage, however few rows it has.
const LEAST_COSTLY_TASKS: u64 = 4;

/// How large an input is.
pub struct InputSize {
    pub share: Share,
    /// Whether its rows were split by keys, which is done for an operator that holds them.
    pub has_keys: bool,
    pub rows: u64,
    pub partition_bytes: Vec<u64>,
}

impl InputSize {
    fn bytes_in(&self, partitions: &Range<usize>) -> u64 {
        self.partition_bytes[if self.share == Share::Whole { 0..PARTITIONS } else { partitions.clone() }].iter().sum()
    }

    fn rows_in(&self, partitions: &Range<usize>) -> u64 {
        let share = self.bytes_in(partitions) as f64 / self.bytes_in(&(0..PARTITIONS)).max(1) as f64;
        (self.rows as f64 * share).ceil() as u64
    }
}

/// Tasks that have each partition that `is_wanted` once, the largest first. If all inputs are whole, there is only one.
pub fn cut(inputs: &[InputSize], is_wanted: &[bool], servers: usize, is_costly: bool) -> Vec<FragmentTask> {
    let rows = |share, partitions: Range<usize>| -> u64 {
        inputs.iter().filter(|it| it.share == share).map(|it| it.rows_in(&partitions)).sum()
    };
    let per_server = rows(Share::Partitions, 0..PARTITIONS) / servers as u64;
    let least = if is_costly { (per_server / LEAST_COSTLY_TASKS).clamp(1, LEAST_TASK_ROWS) } else { LEAST_TASK_ROWS };
    let ideal = TASK_ROWS.max(ROWS_PER_WHOLE_ROW * rows(Share::Whole, 0..PARTITIONS));
    let most_rows = ideal.min(per_server / TASKS_PER_SERVER).max(least);

    let mut ranges = Vec::<(Range<usize>, u64)>::new();
    for partition in (0..PARTITIONS).filter(|it| is_wanted[*it]) {
        let more = rows(Share::Partitions, partition..partition + 1);
        match ranges.last_mut() {
            Some((range, rows)) if range.end == partition && (*rows + more / 2 <= most_rows || more == 0) => {
                range.end += 1;
                *rows += more;
            }
            _ => ranges.push((partition..partition + 1, more)),
        }
    }
    ranges.sort_by_key(|(_, rows)| Reverse(*rows));
    let task = |(range, _): (Range<usize>, u64)| FragmentTask {
        partitions: range.start as u16..range.end as u16,
        input_rows: inputs.iter().map(|it| it.rows_in(&range)).collect(),
        held_bytes: inputs
            .iter()
            .filter(|it| it.has_keys || it.share == Share::Whole)
            .map(|it| it.bytes_in(&range))
            .sum(),
    };
    ranges.into_iter().map(task).collect()
}

/// Gives each task, in their order, to the first of the servers that have least to do.
pub fn assign(tasks: Vec<FragmentTask>, servers: usize) -> Vec<Vec<FragmentTask>> {
    let mut assigned = vec![(0, Vec::new()); servers.min(tasks.len())];
    for task in tasks {
        let (rows, its_tasks) = assigned.iter_mut().min_by_key(|(rows, _)| *rows).expect("there is a server");
        *rows += 1 + task.input_rows.iter().sum::<u64>();
        its_tasks.push(task);
    }
    assigned.into_iter().map(|(_, tasks)| tasks).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn input(share: Share, rows: u64) -> InputSize {
        let partition_bytes = (0..PARTITIONS).map(|it| if it == 7 { 128 * rows } else { rows }).collect();
        InputSize { share, has_keys: true, rows, partition_bytes }
    }

    #[test]
    fn each_wanted_partition_is_in_one_task_and_a_hot_one_has_a_server_to_itself() {
        for (rows, skipped) in [(0, 3), (10, 1_000), (1 << 20, 5), (1 << 30, 1_000)] {
            let is_wanted: Vec<_> = (0..PARTITIONS).map(|it| (it + 1) % skipped != 0).collect();
            let assigned = assign(cut(&[input(Share::Partitions, rows)], &is_wanted, 4, false), 4);
            let mut covered: Vec<_> = assigned.iter().flatten().flat_map(|it| it.partitions.clone()).collect();
            covered.sort_unstable();
            assert!(covered.into_iter().map(usize::from).eq((0..PARTITIONS).filter(|it| is_wanted[*it])));
            if rows > 10 {
                assert!(matches!(&assigned[0][..], [hot] if hot.partitions == (7..8)));
            }
        }
    }

    #[test]
    fn whole_inputs_alone_make_one_task() {
        assert_eq!(cut(&[input(Share::Whole, 1 << 30)], &[true; PARTITIONS], 4, true).len(), 1);
    }
}
