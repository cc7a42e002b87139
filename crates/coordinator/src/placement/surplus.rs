//! Decides when servers delete the copies that the catalog no longer has on them.
//!
//! A copy of a segment that is still in use is a *spare*. Its server reads the original before it deletes the copy, which
//! costs as much as making one. So spares are released at the pace of repair, and all other files as soon as they are due.

use super::{Liveness, Placement};
use baton_catalog::Catalog;
use baton_types::{FileId, NodeId, TableId};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::Instant;

/// The most releases that one call looks at, so that it holds the lock only briefly.
const RELEASES_AT_ONCE: usize = 20_000;

/// The copies that one server is to delete.
#[derive(Default)]
pub(super) struct Surplus {
    /// The copies that queries of earlier versions may still read, and until when.
    delayed: BTreeMap<FileId, Instant>,
    /// The spares that wait for the budgets, with their sizes.
    spares: BTreeMap<FileId, u64>,
    /// The sum of those sizes.
    spare_bytes: u64,
    /// The copies that may go now.
    due: BTreeSet<FileId>,
}

impl Surplus {
    pub fn contains(&self, file: FileId) -> bool {
        self.delayed.contains_key(&file) || self.spares.contains_key(&file) || self.due.contains(&file)
    }

    pub fn spare_bytes(&self) -> u64 {
        self.spare_bytes
    }

    /// Takes a file off all lists, as when it is wanted on the server again.
    pub fn cancel(&mut self, file: FileId) {
        self.delayed.remove(&file);
        self.spare_bytes -= self.spares.remove(&file).unwrap_or(0);
        self.due.remove(&file);
    }
}

fn size_in_use(catalog: &Catalog, table: TableId, file: FileId) -> Option<u64> {
    Some(catalog.tables.get(&table)?.timeline.get(file)?.file.file.bytes)
}

impl Placement {
    /// Schedules the deletion of a server's copy. It is delayed for the queries that have pinned an earlier version.
    pub(super) fn release_later(&mut self, server: NodeId, file: FileId, table: Option<TableId>) {
        let due = self.now + self.release_delay;
        let surplus = &mut self.server_mut(server).surplus;
        surplus.cancel(file);
        surplus.delayed.insert(file, due);
        self.releases.push_back((due, server, file, table));
    }

    /// Takes the spares of a segment that is no longer in use out of the queue. They may have erased rows, and need no check.
    pub(super) fn release_spares_as_garbage(&mut self, file: FileId) {
        let waiting = self.servers.iter().filter(|it| it.surplus.spares.contains_key(&file));
        for server in waiting.map(|it| it.id).collect::<Vec<_>>() {
            self.release_later(server, file, None);
        }
    }

    /// Lets as many spares go as the budgets allow.
    pub(super) fn release_spares(&mut self) {
        let Self { now, pace, .. } = *self;
        for server in &mut self.servers {
            // The comparison of its disk with the catalog finds them again when it is back.
            if server.liveness != Liveness::Up {
                server.surplus.spares.clear();
                server.surplus.spare_bytes = 0;
            }
            while self.budget.is_paid(now)
                && server.budget.is_paid(now)
                && let Some((&file, &bytes)) = server.surplus.spares.first_key_value()
            {
                self.budget.pay(bytes, pace.total_bytes_per_s, now);
                server.budget.pay(bytes, pace.node_bytes_per_s, now);
                server.surplus.cancel(file);
                server.surplus.due.insert(file);
            }
        }
    }

    /// The copies that servers should delete now. Spares are among them only after [`Self::moves`] has paid for them.
    pub fn releases(&mut self, now: Instant) -> BTreeMap<NodeId, Vec<FileId>> {
        for _ in 0..RELEASES_AT_ONCE {
            let Some((due, id, file, table)) = self.releases.pop_front_if(|(due, ..)| *due <= now) else { break };
            let spare = table.and_then(|table| size_in_use(&self.catalog, table, file));
            let surplus = &mut self.server_mut(id).surplus;
            if surplus.delayed.get(&file) == Some(&due) {
                surplus.delayed.remove(&file);
                if let Some(bytes) = spare {
                    surplus.spares.insert(file, bytes);
                    surplus.spare_bytes += bytes;
                } else {
                    surplus.due.insert(file);
                }
            }
        }
        let servers = self.servers.iter_mut().filter(|it| !it.surplus.due.is_empty());
        servers.map(|it| (it.id, std::mem::take(&mut it.surplus.due).into_iter().collect())).collect()
    }
}
