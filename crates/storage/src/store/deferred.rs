//! A store that a node has before it may use it.

use crate::{Store, StoreError};
use async_trait::async_trait;
use baton_types::Millis;
use bytes::Bytes;
use std::{ops::Range, sync::Arc};
use tokio::sync::SetOnce;

/// Stands for a store that has not answered yet. Until [`Self::open`], all calls hang, as they would on that store.
#[derive(Default)]
pub struct DeferredStore(SetOnce<Arc<dyn Store>>);

impl DeferredStore {
    pub fn open(&self, store: Arc<dyn Store>) {
        _ = self.0.set(store);
    }
}

#[async_trait]
impl Store for DeferredStore {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.wait().await.create(path, bytes).await
    }

    async fn create_unique(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.wait().await.create_unique(path, bytes).await
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        self.0.wait().await.get(path).await
    }

    async fn get_range(&self, path: &str, range: Range<usize>) -> Result<Bytes, StoreError> {
        self.0.wait().await.get_range(path, range).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.0.wait().await.list(folder).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        self.0.wait().await.delete(path).await
    }

    async fn delete_many(&self, paths: &[String]) -> Result<(), StoreError> {
        self.0.wait().await.delete_many(paths).await
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.wait().await.restore(path, bytes).await
    }

    async fn now(&self) -> Result<Option<Millis>, StoreError> {
        self.0.wait().await.now().await
    }

    fn problems(&self) -> Vec<String> {
        let unreached = || vec!["it has not reached deep storage since it started; its log says why".into()];
        self.0.get().map_or_else(unreached, |store| store.problems())
    }
}
