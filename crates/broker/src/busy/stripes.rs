//! Which of a busy table's files get extra copies, and on which servers. See [`baton_wire::Striping`].
//!
//! All brokers come to the same stripes. Each decides by its own queries which files are worth their copies (`earnings`).

mod earnings;

use super::BusyConfig;
use baton_catalog::{Catalog, Role, ScanPlan, SegmentEntry, Table};
use baton_types::{FileId, Interval, Millis, NodeId, time::MINUTE};
use baton_wire::Striping;
use earnings::{Earnings, File, Terms};
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// A query asks one server from each stripe, so this bounds its fan-out. With fewer stripes, each file would have more copies.
const MAX_STRIPES: usize = 8;
/// A stripe's files may fill so many quarters of a server's room. The rest is for files that have just been replaced.
const QUARTERS_FILLED: u64 = 3;
/// Only a new file with rows that are younger than this is copied ahead. Nearly every window ends now.
const RECENT: Millis = 10 * MINUTE;
/// A query that reads more files than this earns each too little to be worth the counting.
const MAX_FILES_COUNTED: usize = 4_096;
/// The reads of at most so many files are counted between two reviews.
const MAX_FILES_READ: usize = 1 << 16;

pub(crate) struct Stripes {
    pub striping: Striping,
    /// The servers of each stripe.
    servers: Vec<Vec<NodeId>>,
    earnings: Earnings,
    /// The requests that each file would have saved this broker, or has, since these stripes were planned.
    saved: Mutex<BTreeMap<FileId, f64>>,
}

impl Stripes {
    /// The stripes that follow the `former` ones after so many seconds. Each server has `room` for so many bytes of extra copies.
    pub fn plan(
        catalog: &Catalog,
        table: &Table,
        config: &BusyConfig,
        (former, seconds): (Option<&Self>, f64),
        room: u64,
        now: Millis,
    ) -> Option<Self> {
        let with_role = |role| catalog.nodes.iter().filter(move |(_, node)| node.role == role).map(|(id, _)| *id);
        let all: Vec<_> = with_role(Role::Server).filter(|id| !catalog.draining.contains(id)).collect();
        // A tenant of a divided table asks few servers as it is, and every new file would be copied for the scans of all tenants.
        if all.len() < config.fewest_servers.max(2) || room == 0 || table.timeline.is_divided() {
            return None;
        }
        let stripes = 1 << MAX_STRIPES.min(all.len() / 2).ilog2();
        let mut striping = Striping { table: table.id, stripes: stripes as u32, since: now.saturating_sub(RECENT) };
        let (copies, room) = (all.len() as f64 / stripes as f64 - 1.0, room / 4 * QUARTERS_FILLED);
        let terms = Terms { stripes, copies, room, bytes_per_request: config.bytes_per_request };
        let file = |segment: &SegmentEntry| {
            let stripe = striping.stripe_of_server(*segment.holders.first()?);
            Some(File { id: segment.id(), bytes: segment.file.file.bytes, stripe })
        };
        let recent = table.timeline.descendants(None, Interval::new(striping.since, Interval::ALL.to));
        let recent: Vec<_> = recent.into_iter().filter_map(|segment| file(segment)).collect();
        // The other brokers are taken to have the same queries, which gain from the same copies.
        let brokers = with_role(Role::Broker).count().max(1) as f64;
        let mut saved = former.map(|it| std::mem::take(&mut *it.saved.lock())).unwrap_or_default();
        saved.values_mut().for_each(|saved| *saved *= brokers);
        let find = |id| file(table.timeline.get(id)?);
        let earnings =
            former.map_or(&Earnings::default(), |it| &it.earnings).review(seconds, &saved, &recent, find, terms);
        if !earnings.copies_ahead {
            striping.since = Millis::MAX;
        }
        let mut servers = vec![Vec::new(); stripes];
        all.into_iter().for_each(|server| servers[striping.stripe_of_server(server)].push(server));
        Some(Self { striping, servers, earnings, saved: Mutex::default() })
    }

    /// Credits the files of a plan that is about to be read.
    pub fn observe(&self, plan: &ScanPlan) {
        if !(1..=MAX_FILES_COUNTED).contains(&plan.segments.len()) {
            return;
        }
        let mut files: Vec<_> = plan.segments.iter().map(|planned| planned.segment.id()).collect();
        files.sort_unstable();
        files.dedup();
        let servers = self.servers.iter().map(Vec::len).sum();
        let (each, mut saved) =
            (earnings::requests_saved_per_file(files.len(), servers, self.servers.len()), self.saved.lock());
        if saved.len() < MAX_FILES_READ {
            files.into_iter().for_each(|file| *saved.entry(file).or_default() += each);
        }
    }

    /// The segment's stripe and its servers, if it is in one.
    pub fn of(&self, segment: &SegmentEntry) -> Option<(usize, &[NodeId])> {
        let has_recent_rows = segment.file.spans.hull().to > self.striping.since;
        let first = segment.holders.first().filter(|_| self.earnings.is_striped(segment.id(), has_recent_rows))?;
        let stripe = self.striping.stripe_of_server(*first);
        Some((stripe, &self.servers[stripe]))
    }
}
