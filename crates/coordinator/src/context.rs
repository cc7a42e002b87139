//! What a coordinator has and knows, whether or not it leads.

use crate::{
    condemned::Garbage, config::Config, measured_time::MeasuredTime, members::Members, problems::NodeProblems,
};
use baton_catalog::Replica;
use baton_log::Log;
use baton_storage::Store;
use baton_types::{Env, EnvExt};
use baton_wire::{CallError, MarkStorage, Transport};
use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::time::{Instant, sleep};

/// The state that outlasts terms of leadership.
pub(crate) struct Context {
    pub env: Arc<dyn Env>,
    pub config: Config,
    pub transport: Arc<dyn Transport>,
    pub replica: Arc<Replica>,
    pub holders: Arc<baton_wire::VersionHolders>,
    pub deep: Arc<dyn Store>,
    pub log: Arc<dyn Log>,
    pub members: Mutex<Members>,
    /// The files that wait for deletion. They are kept across terms, or frequent elections would keep every file for ever.
    pub garbage: Mutex<Garbage>,
    pub node_problems: Mutex<NodeProblems>,
    pub measured_time: Mutex<MeasuredTime>,
}

impl Context {
    /// The problems that concern the whole cluster rather than one table, worded for an operator.
    pub fn cluster_problems(&self) -> Vec<String> {
        let mut problems = Vec::from_iter(self.replica.problem());
        problems.extend(self.deep.problems());
        problems.extend(self.node_problems.lock().describe(Instant::now()));
        problems
    }

    /// Answers [`MarkStorage`], by which a node that starts makes sure that it has the same deep storage.
    pub async fn mark_storage(&self) -> Result<String, CallError> {
        let path = format!("probe/mark-{:016x}", self.env.random());
        let (deep, written) = (self.deep.clone(), path.clone());
        self.env.start(async move {
            sleep(MarkStorage::LIFETIME).await;
            _ = deep.delete(&written).await;
        });
        self.deep.create(&path, Bytes::new()).await.map_err(|error| CallError::Failed(error.to_string()))?;
        Ok(path)
    }
}
