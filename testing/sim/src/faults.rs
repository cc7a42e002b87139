//! The faults that come at moments of their own. Those that come with a message or a write are the [`Weather`].
//!
//! [`Weather`]: crate::world::Weather

use crate::{
    cluster::{Cluster, DEEP, Machine},
    scenario::Fault,
    world::{Kafka, Volume, ms},
};
use baton_catalog::{Catalog, RejectFile, Role, SegmentEntry};
use baton_segment::Segment;
use baton_types::{
    FileId, FileRef, Millis, Partition,
    time::{DAY, HOUR, MINUTE},
};
use bytes::Bytes;
use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::sleep;

/// Of one partition. Bookmarks tell exactly where a log diverged only within its last dozen leader epochs.
const MAX_DIVERGENCES: usize = 10;

/// Runs until it is dropped.
pub async fn inflict(cluster: &Arc<Cluster>) {
    let (world, scenario) = (&cluster.world, &cluster.scenario);
    *world.weather.lock() = scenario.weather;
    if scenario.zone_cut {
        world.start(cluster.clone().cut_off_a_zone());
    }
    loop {
        if scenario.gentle {
            // The server that can still reach deep storage may be the only one.
            let spared = [Role::Log, Role::Broker, if scenario.zone_cut { Role::Server } else { Role::Log }];
            let victim = world.dice.any(cluster.machines.iter().filter(|it| !spared.contains(&it.role)));
            let victim = victim.expect("there are servers").process();
            world.count("single faults");
            if world.dice.chance(0.5) {
                victim.kill()
            } else {
                victim.pause(world.dice.duration(100, 6_000))
            }
            sleep(ms(12_000 + world.dice.below(1_000))).await;
        } else {
            sleep(ms(1 + world.dice.below(2 * scenario.fault_gap.as_millis() as u64))).await;
            if let Some(fault) = world.dice.any(&scenario.faults) {
                world.start(cluster.clone().suffer(*fault));
            }
        }
    }
}

/// Whether a volume has the file, whole.
pub fn is_intact(volume: &Volume, file: &FileRef) -> bool {
    let object = |id: FileId| volume.state.lock().files.get(&id.path()).map(|(bytes, _)| bytes.clone());
    let in_pack = file.packed.and_then(|slot| {
        let (pack, start) = (object(file.object())?, slot.start as usize);
        Some(pack.slice_ref(pack.get(start..start + file.bytes as usize)?))
    });
    let mut copies = in_pack.into_iter().chain(object(file.id));
    copies.any(|bytes| {
        RejectFile::is_intact(&bytes, file) || Segment::open(bytes, file).and_then(|it| it.verify()).is_ok()
    })
}

impl Cluster {
    /// From deep storage alone, until the faults stop.
    async fn cut_off_a_zone(self: Arc<Self>) {
        let (world, dice) = (&self.world, &self.world.dice);
        let any = |role| (dice.any(self.with_role(role)).expect("every role has a node").name, DEEP);
        let links = [any(Role::Ingester), any(Role::Server)];
        world.endure(dice.duration(1, 10_000)).await;
        world.count("zones cut off from deep storage");
        tracing::info!(?links, "FAULT");
        world.cuts.lock().extend(&links);
        world.calm.cancelled().await;
        world.cuts.lock().retain(|link| !links.contains(link));
    }

    async fn suffer(self: Arc<Self>, fault: Fault) {
        let (world, dice) = (&self.world, &self.world.dice);
        let (machine, length) = (dice.pick(&self.machines), dice.duration(200, 30_000));
        let server = dice.any(self.with_role(Role::Server)).expect("there are servers");
        tracing::info!(?fault, ?length, machine.name, server.name, "FAULT");
        match fault {
            Fault::Kill => {
                world.count("kills");
                machine.process().kill();
            }
            Fault::Pause => {
                world.count("pauses");
                machine.process().pause(length);
            }
            Fault::Cut => {
                world.count("partitions");
                let links = self.links_to_cut(machine);
                tracing::info!(?links, "FAULT");
                world.cuts.lock().extend(&links);
                world.endure(length).await;
                world.cuts.lock().retain(|link| !links.contains(link));
            }
            Fault::Skew => {
                world.count("clock jumps");
                let skew = dice.spread(10, 48 * HOUR as u64) as Millis * dice.one_of([-1, 0, 1]);
                machine.process().skew.store(skew, Relaxed);
            }
            Fault::ClockJump => {
                world.count("jumps of all clocks");
                let jump = dice.one_of([2 * MINUTE, 2 * DAY, 365 * DAY, 365 * DAY, -365 * DAY]);
                world.clock_error.fetch_add(jump, Relaxed);
                world.endure(length).await;
                world.clock_error.fetch_sub(jump, Relaxed);
            }
            Fault::PowerLoss => {
                world.count("power losses");
                let everywhere = dice.chance(0.4);
                for machine in self.machines.iter().filter(|it| everywhere || it.name == machine.name) {
                    machine.process().kill();
                    machine.disk.lose_power(world);
                }
                if everywhere {
                    self.deep.lose_power(world);
                }
            }
            Fault::DeepStorage | Fault::Disk => {
                world.count("storage hung or full");
                let (volume, hangs) = (if fault == Fault::Disk { &machine.disk } else { &self.deep }, dice.chance(0.5));
                let set = |on| if hangs { volume.state.lock().hung = on } else { volume.state.lock().full = on };
                set(true);
                world.endure(length).await;
                set(false);
            }
            Fault::DamagedCopy if self.may_lose_copies() => {
                for (is_cached, tally) in [(false, "copies damaged"), (true, "cached ranges damaged")] {
                    let is_wanted = |path: &&String| path.starts_with("cached/") == is_cached;
                    let path = dice.any(server.disk.state.lock().files.keys().filter(is_wanted)).cloned();
                    path.inspect(|path| self.damage(&server.disk, path, true, tally));
                }
            }
            Fault::DamagedCopy => {}
            Fault::DamagedOriginal if dice.chance(0.25) => {
                world.count("parts of deep storage lost");
                for id in BTreeSet::from_iter(self.replaceable_originals()).into_iter().filter(|_| dice.chance(0.3)) {
                    tracing::info!(path = id.path(), "FAULT: lost with others");
                    self.deep.state.lock().tamper(&id.path(), None);
                    self.damaged.lock().insert((id, self.deep.state.lock().durable(&id.path())));
                }
            }
            Fault::DamagedOriginal => {
                if let Some(id) = dice.any(self.replaceable_originals()) {
                    self.damage(&self.deep, &id.path(), true, "files damaged in deep storage");
                    self.damaged.lock().insert((id, self.deep.state.lock().durable(&id.path())));
                }
            }
            Fault::DamagedCatalog => {
                if let Some(path) = dice.any(self.spare_catalog_files()) {
                    // The absence of the second copy of the newest commit cannot be told from the head.
                    self.damage(&self.deep, &path, path.ends_with(".claim"), "catalog files damaged");
                }
            }
            Fault::DamagedIds => self.damage_ids(length).await,
            Fault::LogCompaction => self.compact_the_topic(),
            Fault::LogDivergence => self.lose_a_tail(),
            Fault::LogRetention => {
                world.count("logs truncated");
                self.kafka.forget(Partition(dice.below(self.kafka.kept().len() as u64) as u32));
            }
        }
    }

    /// The operator puts the file back after `length`, unless it is no longer used.
    async fn damage_ids(&self, length: Duration) {
        let table = self.table();
        let files = table.tails.iter().filter_map(|tail| tail.ids.as_ref()).flat_map(|window| &window.files);
        let Some(id) = self.world.dice.any(files).map(|it| it.file.object()) else { return };
        let (path, original) = (id.path(), self.deep.state.lock().files.get(&id.path()).map(|it| it.0.clone()));
        if self.deep.state.lock().spoilt.contains(&path) {
            return;
        }
        self.damage(&self.deep, &path, true, "files of ids damaged");
        self.world.endure(length).await;
        if self.ledger.catalog().files().any(|file| file.object() == id) {
            self.deep.state.lock().tamper(&path, original);
        }
    }

    /// Of each key, keeps only the last record. The newest few records of a partition are not looked at.
    fn compact_the_topic(&self) {
        for (partition, log) in &mut self.history.lock().log {
            let (mut keys, newest) = (BTreeSet::new(), self.world.dice.spread(1, 100) as usize);
            for logged in log.iter_mut().rev().filter(|it| !it.is_lost && !it.is_compacted).skip(newest) {
                if !keys.insert(logged.key) {
                    self.world.count("records compacted away");
                    tracing::trace!(%partition, %logged.offset, "compacted away");
                    self.kafka.compact_away(*partition, logged.offset);
                    logged.is_compacted = true;
                }
            }
        }
    }

    /// An unclean election, or a loss of power that may take Kafka's record of its leader epoch with it.
    fn lose_a_tail(&self) {
        let (dice, mut history) = (&self.world.dice, self.history.lock());
        let partition = Partition(dice.below(self.kafka.kept().len() as u64) as u32);
        let divergences = history.divergences.entry(partition).or_default();
        if divergences.len() >= MAX_DIVERGENCES {
            return;
        }
        self.world.count("logs diverged");
        let starts_new_epoch = dice.chance(0.7);
        divergences.push(starts_new_epoch);
        let from = self.kafka.lose_tail(partition, dice.spread(1, 300), starts_new_epoch);
        tracing::info!(%partition, %from, starts_new_epoch, "FAULT");
        for logged in history.log.entry(partition).or_default() {
            logged.is_lost |= logged.offset >= from;
        }
    }

    /// One link, all links into or out of a machine, or those between two halves of the cluster.
    fn links_to_cut(&self, machine: &Machine) -> Vec<(&'static str, &'static str)> {
        let dice = &self.world.dice;
        let names = self.machines.iter().map(|it| it.name).chain([DEEP, Kafka::NAME]);
        let (near, mut far): (Vec<_>, Vec<_>) = match dice.below(3) {
            0 => names.partition(|_| dice.chance(0.5)),
            _ => names.partition(|name| *name == machine.name),
        };
        if dice.chance(0.4) {
            far.retain(|_| dice.chance(0.4));
        }
        let (out, back) = dice.one_of([(true, true), (true, false), (false, true)]);
        let pairs = near.iter().flat_map(|one| far.iter().map(move |other| (*one, *other)));
        pairs.flat_map(|(one, other)| [out.then_some((one, other)), back.then_some((other, one))]).flatten().collect()
    }

    /// The files in deep storage of which a good copy exists, or can be made.
    fn replaceable_originals(&self) -> Vec<FileId> {
        let (catalog, mut files) = (self.ledger.catalog(), Vec::new());
        for table in catalog.tables.values() {
            let is_held = |segment: &&Arc<SegmentEntry>| {
                let holders = segment.holders.iter().filter_map(|id| catalog.nodes.get(id));
                let machines = holders.filter_map(|node| self.machines.iter().find(|it| it.name == node.name));
                machines.filter(|it| is_intact(&it.disk, &segment.file.file)).count() >= 2
            };
            files.extend(table.timeline.iter().filter(is_held).map(|segment| segment.id()));
            let entries = table.tails.iter().flat_map(|tail| &tail.entries);
            // A packed checkpoint that has been repaired has an object of its own too.
            let repaired = |file: &FileRef| {
                file.packed.and_then(|_| self.deep.state.lock().durable(&file.id.path())).map(|_| file.id)
            };
            let objects = |file: &FileRef| [Some(file.object()), repaired(file)].into_iter().flatten();
            let in_tails = entries.flat_map(|entry| &entry.files).flat_map(|file| objects(&file.file));
            // A handoff may be under way, after which the servers that loaded the file have the only good copies.
            let is_spoilt =
                |id: &FileId| self.machines.iter().any(|it| it.disk.state.lock().spoilt.contains(&id.path()));
            files.extend(in_tails.filter(|id| self.scenario.can_rebuild_tails() && !is_spoilt(id)));
        }
        files
    }

    /// Either copy of a commit while the other is good, and any snapshot while there are others and all are good.
    fn spare_catalog_files(&self) -> Vec<String> {
        let deep = self.deep.state.lock();
        let durable = |path: &str| deep.files.get(path).filter(|it| deep.durable(path) == Some(it.1)).map(|it| &it.0);
        let mut spare = Vec::new();
        for stem in deep.files.keys().filter_map(|path| path.strip_suffix(".claim")) {
            let copies = [format!("{stem}.claim"), format!("{stem}.commit")];
            if durable(&copies[0]).is_some() && durable(&copies[0]) == durable(&copies[1]) {
                spare.extend(copies);
            }
        }
        let snapshots: Vec<_> = deep.files.keys().filter(|path| path.contains("snapshots/")).cloned().collect();
        let is_good = |path: &String| durable(path).is_some_and(|it| baton_catalog::decode::<Catalog>(it).is_ok());
        if snapshots.len() > 1 && snapshots.iter().all(is_good) && self.world.dice.chance(0.4) {
            return snapshots;
        }
        spare
    }

    /// Flips a bit, cuts the file off, or removes it.
    fn damage(&self, volume: &Volume, path: &str, may_remove: bool, what: &'static str) {
        let (dice, mut state) = (&self.world.dice, volume.state.lock());
        let Some((bytes, _)) = state.files.get(path).filter(|(bytes, _)| !bytes.is_empty()) else { return };
        let (mut bytes, at) = (bytes.to_vec(), dice.below(bytes.len() as u64) as usize);
        bytes[at] ^= 1 << dice.below(8);
        tracing::info!(path, "FAULT: {what}");
        self.world.count(what);
        let damaged = match dice.below(4) {
            0 if may_remove => None,
            1 => Some(Bytes::from(bytes).slice(..at)),
            _ => Some(bytes.into()),
        };
        state.tamper(path, damaged);
    }
}
