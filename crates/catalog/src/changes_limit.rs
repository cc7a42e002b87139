//! The bound on the recent changes of all tables together, which every replica and snapshot holds.
//!
//! Forgetting a change only costs time: a cached partial that is older is computed again, and a deletion whose probe is
//! older rewrites more files.

use crate::Catalog;
use baton_types::{Format, TableId};
use std::sync::Arc;

/// This has room for about 400,000 checkpoints of punctual events, which a thousand partitions make in seven minutes.
/// The remembered ticks of all tables may take as much again.
const MAX_BYTES: usize = 32 << 20;
/// The changes are measured once in this many commits, since that walks through them all.
const MEASURED_EVERY: u64 = 64;

impl Catalog {
    /// Makes the tables with the most changes forget their oldest, until all fit. It comes before a commit's ops, which
    /// must see each other's changes.
    pub(crate) fn limit_changes(&mut self) {
        if self.format < Format::V0_3_1 || !self.version.0.is_multiple_of(MEASURED_EVERY) {
            return;
        }
        // Only its changes tell a table what was deleted after such records. No more of them can arise.
        let tables = self.tables.values().filter(|table| !table.has_records_from_before_0_3_1());
        for (id, excess) in excesses(tables.map(|table| (table.changes.bytes(), table.id)).collect()) {
            Arc::make_mut(&mut self.tables[&id]).changes.forget_oldest(excess);
        }
        for (id, excess) in excesses(self.tables.values().filter_map(|it| Some((it.live()?.bytes(), it.id))).collect())
        {
            Arc::make_mut(&mut self.tables[&id]).changes.live.iter_mut().for_each(|live| live.free(excess));
        }
    }
}

/// By how many bytes each table is over its fair share of [`MAX_BYTES`], if it is.
fn excesses(mut sizes: Vec<(usize, TableId)>) -> Vec<(TableId, usize)> {
    sizes.sort_unstable();
    let (mut room, mut excesses) = (MAX_BYTES, Vec::new());
    for (done, &(bytes, id)) in sizes.iter().enumerate() {
        let share = room / (sizes.len() - done);
        if bytes > share {
            excesses.push((id, bytes - share));
        }
        room -= share.min(bytes);
    }
    excesses
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Draft, Op};
    use baton_types::{Interval, Intervals, TableSpec, Version};

    /// A catalog whose tables have had these numbers of changes of 16 spans each, and what some commits make of it.
    fn after_changes(counts: &[u64], format: Format) -> Catalog {
        let mut draft = Draft::new(&Catalog::default(), 0, 0);
        for n in 0..counts.len() {
            let spec = format!(r#"{{"name": "t{n}", "columns": [{{"name": "__time", "type": "timestamp"}}]}}"#);
            draft.add([Op::CreateTable(TableSpec::from_json(&spec).unwrap().into())]).unwrap();
        }
        let mut catalog = Catalog { version: Version(20_000), format, ..draft.catalog().clone() };
        let spans: Intervals = (0..16).map(|n| Interval::new(2 * n, 2 * n + 1)).collect();
        for (id, count) in draft.catalog().tables.keys().zip(counts) {
            let changes = &mut Arc::make_mut(&mut catalog.tables[id]).changes;
            (1..=*count).for_each(|version| changes.rewritten(Version(version), spans.clone()));
        }
        for _ in 0..MEASURED_EVERY {
            let draft = Draft::new(&catalog, 0, 0);
            catalog = catalog.apply(draft.commit.clone()).unwrap();
            assert_eq!(sizes(&catalog), sizes(draft.catalog()), "the writer and a replica differ");
        }
        catalog
    }

    fn sizes(catalog: &Catalog) -> Vec<usize> {
        catalog.tables.values().map(|table| table.changes.bytes()).collect()
    }

    #[test]
    fn the_changes_of_all_tables_are_bounded_and_a_quiet_table_keeps_its_own() {
        let catalog = after_changes(&[&[100][..], &[10_000; 20]].concat(), Format::NEWEST);
        assert!((MAX_BYTES * 9 / 10..=MAX_BYTES).contains(&sizes(&catalog).iter().sum()));
        let known_since = |version| catalog.tables.values().map(move |it| it.changes.after(Version(version)).is_some());
        assert!(known_since(0).eq([true].into_iter().chain([false; 20])));
        assert!(known_since(9_000).all(|is_known| is_known));
    }

    #[test]
    fn the_newest_rows_are_still_held_against_a_clock_when_older_changes_are_forgotten() {
        let mut table = crate::Table::clone(after_changes(&[1], Format::NEWEST).tables.values().next().unwrap());
        let offsets = baton_types::Offset(0)..baton_types::Offset(1);
        table.changes.appended(Version(2), Interval::new(50, 60).into(), baton_types::Partition(0), offsets);
        table.changes.forget_oldest(1);
        assert!(table.has_gained_rows(Version(0), Interval::new(0, 100)));
    }

    #[test]
    fn nothing_more_is_forgotten_while_replicas_of_an_earlier_release_may_follow() {
        assert!(sizes(&after_changes(&[10_000; 12], Format::V0_3)).iter().sum::<usize>() > MAX_BYTES);
    }
}
