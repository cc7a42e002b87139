//! Plans the appends that reach several partitions. All parts of one go into one group, so it is made whole or not at all.
//!
//! Each says how many partitions it was routed over, and the log refuses fewer than it has seen before. So once an id has
//! gone to a new partition, or that partition's parent has begun to hand its ids over, the id never reaches the parent again.

use super::{
    format,
    index::{GroupDraft, Index},
    receipts::{AppendId, Receipts, RoutedReceipt, Seen},
};
use baton_types::{Partition, TableId};
use baton_wire::{AppendSender, RoutedReply};
use bytes::Bytes;

/// A [`baton_wire::AppendRouted`] that has been checked, and waits for its group.
pub struct RoutedAppend {
    pub table: TableId,
    pub partitions: u32,
    pub once: Option<AppendId>,
    /// Each batch, with its partition and the number of its records.
    pub parts: Vec<(Partition, u32, Bytes)>,
    /// The answer, unless it is a repeat.
    pub refusal: Option<RoutedReply>,
    pub sender: Option<AppendSender>,
}

impl RoutedAppend {
    /// Adds the append to the draft if it is new. The reply holds once that group is durable.
    pub fn plan(&self, index: &Index, draft: &mut GroupDraft) -> RoutedReply {
        let &Self { table, partitions, once, .. } = self;
        if let Some(reply) = once.and_then(|once| self.as_repeat(index, draft, once)).or_else(|| self.refusal.clone()) {
            return reply;
        }
        let seen = draft.group.routed_over.get(&table).or(index.routed_over.get(&table)).copied().unwrap_or(0);
        if partitions < seen && self.parts.iter().any(|(_, records, _)| *records > 0) {
            return RoutedReply::MorePartitions;
        }
        if partitions > seen {
            draft.group.routed_over.insert(table, partitions);
        }
        let earlier_entries = draft.group.entries.len();
        let add = |(partition, records, batch): &(Partition, u32, Bytes)| {
            let end = draft.end(index, (table, *partition));
            (
                *partition,
                if *records == 0 { end..end } else { draft.add(index, (table, *partition), None, *records, batch) },
            )
        };
        let ranges: Vec<_> = self.parts.iter().map(add).collect();
        if let Some(once) = once {
            let checksum = sum(draft.group.entries[earlier_entries..].iter().map(|entry| entry.batch.checksum));
            draft.group.routed.push(RoutedReceipt {
                once,
                checksum,
                logged_at: draft.logged_at,
                ranges: ranges.clone(),
            });
        }
        RoutedReply::Appended { ranges, logged_at: draft.logged_at }
    }

    /// The reply, unless the append is certainly new.
    fn as_repeat(&self, index: &Index, draft: &GroupDraft, once: AppendId) -> Option<RoutedReply> {
        let reply = |it: &RoutedReceipt| RoutedReply::Appended { ranges: it.ranges.clone(), logged_at: it.logged_at };
        if let Some(planned) = draft.group.routed.iter().find(|planned| planned.once == once) {
            return Some(reply(planned));
        }
        let made = &index.routed_receipts.made;
        let first = [once].into_iter().chain(made.with_any_mark(once)).find(|it| made.seen(*it) != Seen::Never)?;
        let checksum = || sum(self.parts.iter().map(|(.., batch)| format::checksum(batch)));
        Some(match index.routed_receipts.get(first) {
            None => RoutedReply::Refused(Receipts::TOO_OLD.into()),
            // A namesake whom a restore has forgotten may be this client, or another.
            Some(receipt) if first != once && receipt.checksum != checksum() => RoutedReply::Refused(
                "this producer and sequence, or this Idempotency-Key, appended other events before a restore, perhaps for \
                 another user; if these are new, send them under another name"
                    .into(),
            ),
            Some(receipt) => reply(&receipt),
        })
    }
}

fn sum(checksums: impl Iterator<Item = u64>) -> u64 {
    checksums.fold(0, u64::wrapping_add)
}
