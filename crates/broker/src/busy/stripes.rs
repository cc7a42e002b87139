//! Which of a busy table's files get extra copies, and on which servers. Pure, so all brokers come to the same stripes.
//! See [`baton_wire::Striping`].

use baton_catalog::{Catalog, Role, SegmentEntry, Table};
use baton_types::{Interval, Millis, NodeId, time::HOUR};
use baton_wire::Striping;
use std::cmp::Reverse;

/// A query asks one server from each stripe, so this bounds its fan-out. More stripes would hold more files.
const MAX_STRIPES: usize = 8;
/// A stripe's files may fill so many quarters of a server's room. The rest is for files that have just been replaced.
const QUARTERS_FILLED: u64 = 3;
/// A server keeps a bounded number of extra copies, so a stripe has at most so many files.
const MAX_FILES_A_STRIPE: usize = 2_048;

pub(crate) struct Stripes {
    pub striping: Striping,
    /// The servers of each stripe.
    servers: Vec<Vec<NodeId>>,
}

impl Stripes {
    /// As few stripes as hold the whole table or, failing that, the most stripes with its newest files. Each server has
    /// `room` for so many bytes of extra copies.
    pub fn plan(catalog: &Catalog, table: &Table, fewest_servers: usize, room: u64, now: Millis) -> Option<Self> {
        let is_usable = |id: &NodeId| catalog.nodes[id].role == Role::Server && !catalog.draining.contains(id);
        let all: Vec<_> = catalog.nodes.keys().copied().filter(is_usable).collect();
        if all.len() < fewest_servers.max(2) || room == 0 {
            return None;
        }
        let (room, most_stripes) = (room / 4 * QUARTERS_FILLED, MAX_STRIPES.min(all.len() / 2));
        let (segments, known_since) = newest_segments(table, room.saturating_mul(most_stripes as u64), now);
        let fitted = |doublings: u32| {
            fit(Striping { table: table.id, stripes: 1 << doublings, since: known_since }, &segments, room)
        };
        let whole = (0..most_stripes.ilog2()).map(fitted).find(|striping| striping.since == Interval::ALL.from);
        let striping = whole.unwrap_or_else(|| fitted(most_stripes.ilog2()));
        let mut servers = vec![Vec::new(); striping.stripes as usize];
        all.into_iter().for_each(|server| servers[striping.stripe_of_server(server)].push(server));
        Some(Self { striping, servers })
    }

    /// The segment's stripe and its servers, if it is in one.
    pub fn of(&self, segment: &SegmentEntry) -> Option<(usize, &[NodeId])> {
        let stripe = self.striping.stripe_of_file(&segment.file, &segment.holders)?;
        Some((stripe, &self.servers[stripe]))
    }
}

/// All the segments that end after the returned time, newest first. They are more than can be striped, unless they are all.
fn newest_segments(table: &Table, most_bytes: u64, now: Millis) -> (Vec<&SegmentEntry>, Millis) {
    /// The search looks back an hour, then twice as far, and so on. After 15 years it takes everything.
    const DOUBLINGS: u32 = 18;
    let (mut segments, mut since) = (Vec::new(), now);
    for from in (0..DOUBLINGS).map(|it| now.saturating_sub(HOUR << it)).chain([Interval::ALL.from]) {
        (segments, since) = (table.timeline.descendants(None, Interval::new(from, Interval::ALL.to)), from);
        let bytes: u64 = segments.iter().filter(|it| !it.holders.is_empty()).map(|it| it.file.file.bytes).sum();
        if segments.len() == table.timeline.len() {
            since = Interval::ALL.from;
            break;
        }
        if bytes > most_bytes || segments.len() > MAX_STRIPES * MAX_FILES_A_STRIPE {
            break;
        }
    }
    segments.sort_by_key(|segment| Reverse(segment.file.spans.hull().to));
    (segments.into_iter().map(|segment| &**segment).collect(), since)
}

/// Moves `since` up to where the first stripe is full. `segments` are newest first.
fn fit(striping: Striping, segments: &[&SegmentEntry], room: u64) -> Striping {
    let mut filled = vec![(0, 0); striping.stripes as usize];
    for segment in segments {
        let Some(stripe) = striping.stripe_of_file(&segment.file, &segment.holders) else { continue };
        let (bytes, files) = &mut filled[stripe];
        (*bytes, *files) = (*bytes + segment.file.file.bytes, *files + 1);
        if *bytes > room || *files > MAX_FILES_A_STRIPE {
            return Striping { since: segment.file.spans.hull().to, ..striping };
        }
    }
    striping
}
