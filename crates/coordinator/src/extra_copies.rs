//! The coordinator's two small duties for extra copies, which no catalog records. See [`baton_wire::Striping`].

use crate::{members::Member, placer::Placer};
use baton_catalog::Role;
use baton_types::{NodeId, SegmentMeta, TableId};
use baton_wire::{CopyAhead, Striping};
use futures::future::join_all;
use std::time::Duration;

/// The commit of a new file waits this long for its extra copies, plus the time for its bytes at the rate below.
/// Copies that are late are finished afterwards.
const COPY_AHEAD_TIMEOUT: Duration = Duration::from_secs(3);
const SLOWEST_BYTES_PER_MS: u64 = 10_000;

impl Placer {
    /// How many bytes of extra copies a server may keep. They give way as its own files fill its disk.
    fn room_of(&self, server: &Member) -> u64 {
        let offered = self.term.members.lock().beat(&server.node.name).map_or(0, |beat| beat.report.extra_copy_bytes);
        match server.capacity_bytes {
            0 => offered,
            // A heartbeat can reach a new leader before it has worked out what each server holds.
            _ if !self.is_indexed() => offered,
            capacity => offered.min(capacity.saturating_sub(self.placement().holding(server.id).bytes)),
        }
    }

    /// The room for extra copies that three quarters of these servers have. The others will decline some files.
    pub fn room_for_extra_copies(&self, servers: &[Member]) -> u64 {
        let mut rooms: Vec<_> = servers.iter().filter(|it| it.is_available()).map(|it| self.room_of(it)).collect();
        rooms.sort_unstable();
        rooms.get(rooms.len() / 4).copied().unwrap_or(0)
    }

    /// If the table's new files earn their copies, has the file's stripe copy it before it is committed. Otherwise all the queries that the
    /// whole stripe shares would fall on its few holders at once.
    pub async fn copy_ahead(&self, table: TableId, file: &SegmentMeta, holders: &[NodeId]) {
        let mut servers = self.term.members(Role::Server);
        servers.retain(|server| {
            let is_in_stripe = |it: &Striping| {
                it.table == table && it.stripe_of_file(file, holders) == Some(it.stripe_of_server(server.id))
            };
            let members = self.term.members.lock();
            let wants_it =
                members.beat(&server.node.name).is_some_and(|it| it.report.stripings.iter().any(is_in_stripe));
            wants_it && server.is_available() && !holders.contains(&server.id)
        });
        let time_limit = COPY_AHEAD_TIMEOUT + Duration::from_millis(file.file.bytes / SLOWEST_BYTES_PER_MS);
        let copy = |server: &Member| self.term.call(server.id, CopyAhead { file: file.file }, time_limit);
        join_all(servers.iter().map(copy)).await;
    }
}
