//! A store in memory, for tests and the simulation.

use crate::{Store, StoreError};
use async_trait::async_trait;
use baton_types::Millis;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::{BTreeMap, btree_map::Entry};

/// A [`Store`] that lasts as long as the process.
#[derive(Default)]
pub struct MemoryStore {
    files: Mutex<BTreeMap<String, Bytes>>,
    /// The time that [`Store::now`] reports. The store has no clock until a test sets this.
    pub clock: Mutex<Option<Millis>>,
}

#[async_trait]
impl Store for MemoryStore {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        let mut files = self.files.lock();
        let Entry::Vacant(entry) = files.entry(path.into()) else { return Err(StoreError::Exists(path.into())) };
        entry.insert(bytes);
        Ok(())
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        self.files.lock().get(path).cloned().ok_or_else(|| StoreError::NotFound(path.into()))
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let files = self.files.lock();
        let below = files.range(prefix.clone()..).map(|(path, _)| path).take_while(|path| path.starts_with(&prefix));
        Ok(below.filter(|path| !path[prefix.len()..].contains('/')).cloned().collect())
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        self.files.lock().remove(path);
        Ok(())
    }

    async fn now(&self) -> Result<Option<Millis>, StoreError> {
        Ok(*self.clock.lock())
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.files.lock().insert(path.into(), bytes);
        Ok(())
    }
}
