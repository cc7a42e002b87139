//! Lists the deletions that the next base must remember, so that no older version of their keys can come back.

use super::{
    OpenFiles, Replay,
    base::own_rows,
    changes::{bucket_of, id_of, in_steps, rows_in_buckets},
    rank::Rank,
    section_of,
};
use crate::{Input, error::Result, select::matching_rows};
use baton_segment::{Field, Kind, RowBuffer, RowValue, Rows};
use baton_types::{
    Interval, Intervals, Millis, Offset, TIME,
    dedupe::EventId,
    keyed::{
        BUCKET, KeyRules,
        deletions::{ID_HIGH, ID_LOW, layout},
    },
    scan::Filter,
};
use std::collections::BTreeMap;

impl Replay {
    /// The deletions of a base that has this replay's winners within `kept`. Those that are new get the time `now`.
    pub fn deletions(&self, rules: &KeyRules, open: &OpenFiles, kept: Interval, now: Millis) -> Result<Rows> {
        let names = [ID_HIGH, ID_LOW, TIME, BUCKET].into_iter().chain(Rank::columns_of_deletion());
        let fields = names.map(|name| Field { name: name.into(), kind: Kind::Long });
        let mut all = Rows::with_fields(fields.collect()).sorted_by(layout().sort_by);
        // Without versions, whatever is saved later wins anyway.
        let Some(version) = &rules.version else { return Ok(all) };
        let mut buffer = RowBuffer::for_rows(&all);
        let mut add = |id: EventId, rank: Rank, time| {
            let values = [id.high as i64, id.low as i64, time, bucket_of(id).into()].map(Some);
            for (field, value) in values.into_iter().chain(rank.as_deletion()).enumerate() {
                buffer.set(field, value.map_or(RowValue::Null, RowValue::Long));
            }
            buffer.end_row(Offset(0), 0);
            if buffer.rows() == RowBuffer::ROWS {
                all.append(&mut buffer, &[]);
            }
        };

        // A key with a row has an entry too, at the lowest version, if it had a record without a value, or a correction.
        // If that row goes now, the two become one.
        let mut beside_rows = BTreeMap::new();
        for it in self.changed_keys.iter().flatten() {
            if !self.has_row(it.place) {
                add(it.id, it.rank, now);
            } else if let Some(beside) = it.rank.beside_row() {
                beside_rows.insert((it.id.high, it.id.low), (beside, now));
            }
        }
        for file in &self.base.deletions {
            let (section, rows) = (section_of(open, file), rows_in_buckets(&open[file], &self.base.buckets)?);
            let read = |name| section.read_numbers(name, &rows);
            let (highs, lows, times) = (read(ID_HIGH)?, read(ID_LOW)?, read(TIME)?);
            let ranks = Rank::read_deletions(section, &rows)?;
            for i in (0..rows.len()).filter(|i| times[*i] >= self.base.forgets_before) {
                let id = EventId { high: highs[i] as u64, low: lows[i] as u64 };
                if self.has_changed(id) {
                    continue;
                }
                if ranks[i].version == Rank::lowest().version {
                    beside_rows.insert((id.high, id.low), (ranks[i], times[i]));
                } else {
                    add(id, ranks[i], times[i]);
                }
            }
        }
        for (file, position) in &self.current {
            let (section, winners) = (section_of(open, file), &self.files[*position as usize].1);
            let intervals = Intervals::all().subtract(&kept.into());
            let expired = Input { intervals, only: Some(winners.clone()), ..Input::whole(open[file].clone(), 0) };
            let is_of_base = self.base.rows.contains(file);
            let gone =
                if is_of_base { own_rows(&self.base, rules, section)?.without(winners).list() } else { Vec::new() };
            for (rows, still_win) in [(matching_rows(&expired, &Filter::TRUE)?, true), (gone, false)] {
                in_steps(section, rules, &rows, |rows, keys| {
                    let ids = (0..rows.len()).map(|position| id_of(rules.secret, keys.get(position)));
                    // A base's row that has gone although its key has not changed was erased.
                    let deleted = ids
                        .zip(Rank::read(section, version, rows, false)?)
                        .filter(|(id, _)| still_win || !self.has_changed(*id));
                    for (id, rank) in deleted {
                        let (earlier, _) = beside_rows.remove(&(id.high, id.low)).unwrap_or_default();
                        add(id, rank.with_beside(earlier), now);
                    }
                    Ok(())
                })?;
            }
        }
        beside_rows.into_iter().for_each(|((high, low), (rank, time))| add(EventId { high, low }, rank, time));
        all.append(&mut buffer, &[]);
        Ok(all)
    }
}
