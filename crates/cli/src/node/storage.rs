//! Opening deep storage and the catalog's sequence.

use crate::security::Security;
use anyhow::Context;
use baton_storage::{EtcdSequence, Location, Sequence, Store, StoreError};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// Where a cluster's data and catalog are. All its nodes must agree, for ever.
#[derive(Clone, clap::Args)]
pub struct Storage {
    /// A directory that all nodes share, or s3://BUCKET/PREFIX; `up` takes DIR/deep
    #[arg(long, value_name = "DIR|URL")]
    pub deep_storage: Option<Location>,
    /// Keep the catalog in this etcd, instead of in deep storage
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub etcd: Vec<String>,
    /// Tells apart the clusters that share an etcd [default: baton]
    #[arg(long, value_name = "PREFIX")]
    pub etcd_prefix: Option<String>,
}

impl Storage {
    fn location(&self) -> anyhow::Result<&Location> {
        self.deep_storage.as_ref().context("say where the cluster's data is, with --deep-storage")
    }

    pub async fn deep(&self, patience: Duration) -> anyhow::Result<Arc<dyn Store>> {
        let location = self.location()?;
        persist(patience, || location.open_store()).await.context("cannot use --deep-storage")
    }

    pub async fn sequence(&self, security: &Security, patience: Duration) -> anyhow::Result<Arc<dyn Sequence>> {
        let (location, tls) = (self.location()?, security.etcd()?);
        if self.etcd.is_empty() {
            let files = persist(patience, || location.open_sequence()).await;
            return files.context("cannot keep the catalog in --deep-storage");
        }
        let prefix = self.etcd_prefix.as_deref().unwrap_or("baton");
        let etcd = persist(patience, || EtcdSequence::connect_with(&self.etcd, prefix, tls.clone())).await;
        Ok(Arc::new(etcd.context("cannot reach etcd; check --etcd")?))
    }
}

/// A node may well start during an outage of what it needs.
async fn persist<T, F>(patience: Duration, open: impl Fn() -> F) -> Result<T, StoreError>
where
    F: Future<Output = Result<T, StoreError>>,
{
    let started = Instant::now();
    loop {
        match open().await {
            Err(error) if started.elapsed() < patience => tracing::warn!(%error, "cannot start yet; trying again"),
            outcome => return outcome,
        }
        sleep(Duration::from_millis(500)).await;
    }
}
