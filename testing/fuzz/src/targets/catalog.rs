//! Commits and snapshots from a history that has every op. What reads is planned over, and the rest is applied to it.

use super::{Target, with_checksum, without_checksum};
use crate::sample::{self, TABLE};
use anyhow::{Context, Result};
use baton_catalog::{
    Catalog, Checkpoint, Commit, Grant, LogIdentity, Node, Op, Probe, Right, Role, TableOp, UserOp, decode, encode,
};
use baton_scan::summary;
use baton_types::{
    Epoch, FileId, Interval, Intervals, Level, LoadId, NodeId, Offset, Partition, TableId, Version,
    scan::Filter,
    time::{DAY, HOUR},
};
use std::sync::Arc;

/// Each commit, with the catalog before it.
pub struct History(Vec<(Catalog, Commit)>);

fn ops() -> Result<Vec<Op>> {
    let (table, node, partition, epoch, log) = (TableId(1), NodeId(1), Partition(0), Epoch(1), LogIdentity(1));
    let id = |nonce| FileId { stamp: Version(1), nonce, is_spread: false };
    let (rows, summaries) = (sample::checkpoint(9), sample::summarise(&TABLE, &sample::checkpoint(9))?);
    let raw = |nonce| rows.describe(id(nonce));
    let checkpoint = |nonce: u64| {
        let (offsets, file, columns) = (Offset(nonce * 9 - 9)..Offset(nonce * 9), raw(nonce).ok(), 7);
        TableOp::Checkpoint(Checkpoint {
            partition,
            epoch,
            offsets,
            file,
            log,
            bookmarks: Default::default(),
            columns,
            rejected: 1,
            rejects: None,
            records: None,
            filtered: 0,
            too_old: 1,
            accepted_from: Interval::ALL.from,
            digest: Default::default(),
            landmarks: None,
            ids: None,
            key_formats: Default::default(),
        })
    };
    let load = |nonce, replace| {
        let (load, files) = (LoadId(nonce), raw(nonce).into_iter().collect());
        [TableOp::BeginLoad { load, replace }, TableOp::Stage { load, files }, TableOp::FinishLoad { load, files: 1 }]
    };
    let summarise = |nonce, covers: &[u64]| {
        let (covers, file) = (covers.iter().copied().map(id).collect(), summaries.describe(id(nonce))?);
        anyhow::Ok(TableOp::Summarise { read_at: Version(16), tried: vec![], covers, absorbs: vec![], file })
    };
    let (filter, hour) = (Filter::Any(sample::filters(&TABLE.columns[1])), Interval::new(0, HOUR));
    let grant = Grant { rights: vec![Right::Read], rows: Some(("…".into(), filter.clone())) };
    let mut ops = vec![
        Op::Lead { address: "a".into() },
        Op::Register(Node { name: "n".into(), role: Role::Server, address: "a".into(), zone: "z".into() }),
        Op::CreateTable(Arc::new(TABLE.clone())),
        Op::User("u".into(), UserOp::Create([0; 32])),
        Op::User("u".into(), UserOp::Grant(Some(table), Some(grant))),
        Op::Once { stamp: Version(1), id: 1 },
    ];
    let streamed = [
        TableOp::Assign { partition, leader: Some(node), follower: None },
        checkpoint(1),
        TableOp::Seal { partition, epoch, offsets: Offset(0)..Offset(9), files: vec![raw(10)?] },
        checkpoint(2),
        TableOp::Handoff { partition, to: Offset(9) },
        TableOp::Place { segment: id(10), holders: [node].into_iter().collect() },
        TableOp::Skip { partition, saved: Offset(18), resume: Offset(2), log },
    ];
    let rewritten = [
        summarise(20, &[10, 11])?,
        summarise(21, &[20])?,
        TableOp::Compact { read_at: Version(18), inputs: vec![id(11)], outputs: vec![raw(12)?], shards: false },
        TableOp::Delete {
            interval: hour,
            filter,
            probe: Some(Probe {
                read_at: Version(18),
                times: hour.into(),
                spared: vec![id(12)],
                no_new_match_until: Version(18),
                corrections: None,
            }),
        },
    ];
    let ended = [
        TableOp::Rollback(Version(23)),
        TableOp::Finalise(Version(26)),
        TableOp::Dissolve(id(21)),
        TableOp::Partitions(3),
        TableOp::Update(Arc::new(TABLE.clone())),
        TableOp::BeginLoad { load: LoadId(1), replace: None },
        TableOp::AbortLoad(LoadId(1)),
        TableOp::Tidy,
    ];
    let changes = streamed.into_iter().chain(load(11, None)).chain(rewritten);
    let changes = changes.chain(load(13, Some(hour))).chain(load(14, Some(hour))).chain(ended);
    ops.extend(changes.map(|op| Op::Table(table, op)));
    ops.extend([
        Op::StartClocks(31 * DAY),
        Op::Drain { node, draining: true },
        Op::Forget(node),
        Op::RaiseFloor(Version(2)),
        Op::DropTable(table),
    ]);
    Ok(ops)
}

impl History {
    pub fn new() -> Result<Self> {
        let (mut catalog, mut history) = (Catalog::default(), Vec::new());
        for op in ops()? {
            let commit = Commit {
                version: catalog.version.next(),
                nonce: 0,
                at: 0,
                ops: vec![op],
                format: baton_types::Format::NEWEST,
            };
            let next = catalog.apply(commit.clone()).with_context(|| format!("{commit:?}"))?;
            history.push((std::mem::replace(&mut catalog, next), commit));
        }
        Ok(Self(history))
    }

    /// Goes on from `catalog` with the later commits that it takes.
    fn go_on(&self, mut catalog: Catalog) {
        query(&catalog);
        for (_, commit) in self.0.iter().skip(catalog.version.0 as usize % self.0.len()) {
            if let Ok(next) = catalog.apply(Commit { version: catalog.version.next(), ..commit.clone() }) {
                catalog = next;
                query(&catalog);
            }
        }
    }
}

fn query(catalog: &Catalog) {
    let scan = summary::scan(&sample::SUMMARIES[0], Level::Day);
    catalog.files().for_each(drop);
    for table in catalog.tables.values() {
        for intervals in [Intervals::all(), Interval::new(1_500, HOUR).into()] {
            let appended = table.plan_appended(Version(9), &intervals).unwrap_or_default();
            let tails = table.plan(&scan, &intervals, |_| true).tails;
            tails.iter().chain(&appended).flat_map(|piece| table.tail_files(piece)).for_each(drop);
        }
        table.is_untidy(catalog.format);
        table.timeline.iter().flat_map(|segment| table.timeline.ancestors(segment)).for_each(drop);
        table.tails.iter().for_each(|tail| _ = tail.our_offset(tail.log_offset(tail.saved)));
    }
}

pub struct Commits(pub History);

impl Target for Commits {
    fn seeds(&self) -> Vec<Vec<u8>> {
        self.0.0.iter().map(|(_, commit)| without_checksum(&encode(commit))).collect()
    }

    fn run(&self, input: &[u8]) -> Result<()> {
        let commit: Commit = decode(&with_checksum(input))?;
        let (before, _) = &self.0.0[commit.version.0.wrapping_sub(1) as usize % self.0.0.len()];
        let after = before.apply(commit)?;
        self.0.go_on(decode(&encode(&after)).expect("what a commit makes can be a snapshot"));
        Ok(())
    }
}

pub struct Snapshots(pub History);

impl Target for Snapshots {
    fn seeds(&self) -> Vec<Vec<u8>> {
        self.0.0.iter().map(|(catalog, _)| without_checksum(&encode(catalog))).collect()
    }

    fn run(&self, input: &[u8]) -> Result<()> {
        self.0.go_on(decode(&with_checksum(input))?);
        Ok(())
    }
}
