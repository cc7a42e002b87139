//! Deep storage and nodes' disks. They keep the contract of [`Store`] and no more: a write shows before it is durable,
//! may happen after it has failed or its writer has died, and is lost with the power until its folder is synced.

use super::{Process, World, ms};
use async_trait::async_trait;
use baton_storage::{Store, StoreError};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::{sync::oneshot, time::sleep};

/// Each file with its fingerprint.
pub type Files = BTreeMap<String, (Bytes, u64)>;
type Witness = Box<dyn Fn(&str) + Send + Sync>;

pub struct Volume {
    name: &'static str,
    /// Reached over the network, so writes can be very late.
    remote: bool,
    pub state: Mutex<State>,
    on_delete: Witness,
}

#[derive(Default)]
pub struct State {
    pub files: Files,
    /// For each path that has changed since its folder was synced, what a loss of power may bring back.
    unsynced: BTreeMap<String, Option<(Bytes, u64)>>,
    /// The paths of all files that a fault has ever taken or changed.
    pub spoilt: BTreeSet<String>,
    writes: u64,
    power_losses: u64,
    pub hung: bool,
    pub full: bool,
    /// Files in this folder cannot be read.
    pub unreadable: Option<&'static str>,
    /// Every write, and every read of a file that is there, for as long as a script has this set.
    pub transfers: Option<Vec<Transfer>>,
}

pub struct Transfer {
    pub node: &'static str,
    pub path: String,
    pub is_write: bool,
    pub at: baton_types::Millis,
}

fn folder(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(folder, _)| folder)
}

impl State {
    fn change(&mut self, path: &str, bytes: Option<Bytes>) {
        self.writes += 1;
        let before = match bytes {
            Some(bytes) => self.files.insert(path.into(), (bytes, self.writes)),
            None => self.files.remove(path),
        };
        self.unsynced.entry(path.into()).or_insert(before);
    }

    fn sync(&mut self, path: &str) {
        self.unsynced.retain(|other, _| folder(other) != folder(path));
    }

    /// Changes a file behind its owner's back, for good.
    pub fn tamper(&mut self, path: &str, bytes: Option<Bytes>) {
        self.change(path, bytes);
        self.unsynced.remove(path);
        self.spoilt.insert(path.into());
    }

    /// The fingerprint that a file is sure to have after a loss of power.
    pub fn durable(&self, path: &str) -> Option<u64> {
        self.unsynced.get(path).map_or(self.files.get(path), Option::as_ref).map(|(_, fingerprint)| *fingerprint)
    }

    /// Swaps the disk for another.
    pub fn swap(&mut self, files: Files) {
        self.power_losses += 1;
        self.spoilt.extend(self.files.keys().cloned());
        (self.files, self.unsynced) = (files, BTreeMap::new());
    }
}

enum Write {
    Create(Bytes),
    Restore(Bytes),
    Delete,
}

impl Volume {
    pub fn disk(name: &'static str) -> Arc<Self> {
        Arc::new(Self { name, remote: false, state: Mutex::default(), on_delete: Box::new(|_| ()) })
    }

    pub fn deep(name: &'static str, on_delete: impl Fn(&str) + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { name, remote: true, state: Mutex::default(), on_delete: Box::new(on_delete) })
    }

    pub fn mount(self: &Arc<Self>, process: &Arc<Process>) -> Arc<dyn Store> {
        Arc::new(Mount { volume: self.clone(), process: process.clone() })
    }

    pub fn lose_power(&self, world: &World) {
        let mut state = self.state.lock();
        state.power_losses += 1;
        for (path, before) in std::mem::take(&mut state.unsynced).into_iter().filter(|_| world.dice.chance(0.6)) {
            world.count("unsynced changes lost");
            state.spoilt.insert(path.clone());
            match before {
                Some(file) => state.files.insert(path, file),
                None => state.files.remove(&path),
            };
        }
    }
}

#[derive(Clone)]
struct Mount {
    volume: Arc<Volume>,
    process: Arc<Process>,
}

fn failed<T>(why: &str) -> Result<T, StoreError> {
    Err(StoreError::Failed(why.into()))
}

impl Mount {
    /// Only segments take the store's time, since the catalog would be in etcd. Asking for one that is missing takes none.
    async fn queue(&self, path: &str, has_bytes: bool) {
        if folder(path) == baton_types::FileId::FOLDER && has_bytes {
            self.process.world.queue_at(self.volume.name, true).await;
        }
    }

    fn note(&self, path: &str, is_write: bool) {
        if let Some(transfers) = &mut self.volume.state.lock().transfers {
            transfers.push(Transfer {
                node: self.process.name,
                path: path.into(),
                is_write,
                at: self.process.world.now(),
            });
        }
    }

    async fn reach(&self) -> Result<(), StoreError> {
        let (world, volume) = (&self.process.world, &self.volume);
        world.travel(volume.remote).await;
        while volume.state.lock().hung || world.is_cut(self.process.name, volume.name) {
            sleep(ms(300)).await;
        }
        if world.happens("storage errors", |weather| weather.failed) { failed("an input/output error") } else { Ok(()) }
    }

    async fn read<T>(&self, look: impl FnOnce(&State) -> Result<T, StoreError>) -> Result<T, StoreError> {
        self.reach().await?;
        let seen = look(&self.volume.state.lock());
        if self.process.world.dice.chance(0.2) {
            self.process.world.travel(self.volume.remote).await;
        }
        seen
    }

    async fn write(&self, path: &str, write: Write) -> Result<(), StoreError> {
        let (this, path, (done, outcome)) = (self.clone(), path.to_owned(), oneshot::channel());
        let power_losses = self.volume.state.lock().power_losses;
        if self.process.is_alive() {
            self.process.world.start(async move { _ = done.send(this.carry_out(&path, write, power_losses).await) });
        }
        outcome.await.unwrap_or_else(|_| failed("the world has ended"))
    }

    async fn carry_out(&self, path: &str, write: Write, power_losses: u64) -> Result<(), StoreError> {
        let (world, volume, syncs) = (&self.process.world, &self.volume, !matches!(write, Write::Delete));
        let has_power = || volume.state.lock().power_losses == power_losses;
        world.strike(&[&self.process], || syncs);
        self.queue(path, syncs && volume.remote).await;
        self.reach().await?;
        if !has_power() || !volume.remote && !self.process.is_alive() {
            return failed("its writer is gone");
        }
        if !syncs {
            (volume.on_delete)(path);
        }
        let outcome = {
            let mut state = volume.state.lock();
            match write {
                Write::Create(_) if state.files.contains_key(path) => Err(StoreError::Exists(path.into())),
                Write::Create(_) | Write::Restore(_) if state.full => return failed("no space is left"),
                Write::Create(bytes) | Write::Restore(bytes) => Ok(Some(bytes)),
                Write::Delete => Ok(None),
            }
            .map(|bytes| state.change(path, bytes))
        };
        world.strike(&[&self.process], || syncs);
        world.travel(false).await;
        if !has_power() || !self.process.is_alive() || world.happens("unknown outcomes", |weather| weather.failed) {
            return failed("the write could not be synced");
        }
        if syncs {
            volume.state.lock().sync(path);
        }
        outcome
    }
}

#[async_trait]
impl Store for Mount {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.note(path, true);
        self.write(path, Write::Create(bytes)).await
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        let is_transfer = self.volume.remote && self.volume.state.lock().files.contains_key(path);
        if is_transfer {
            self.note(path, false);
        }
        self.queue(path, is_transfer).await;
        self.read(|state| match state.files.get(path) {
            _ if state.unreadable == Some(folder(path)) => failed("it cannot be read"),
            Some((bytes, _)) => Ok(bytes.clone()),
            None => Err(StoreError::NotFound(path.into())),
        })
        .await
    }

    async fn list(&self, within: &str) -> Result<Vec<String>, StoreError> {
        self.read(|state| {
            let below = state.files.range(within.to_owned()..).take_while(|(path, _)| path.starts_with(within));
            Ok(below.map(|(path, _)| path).filter(|path| folder(path) == within).cloned().collect())
        })
        .await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        self.write(path, Write::Delete).await
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.process.world.count(if self.volume.remote { "deep files restored" } else { "local files restored" });
        self.write(path, Write::Restore(bytes)).await
    }

    fn fingerprint(&self, path: &str) -> Option<u64> {
        self.volume.state.lock().files.get(path).filter(|_| !self.volume.remote).map(|(_, written)| *written)
    }
}
