//! What a coordinator has and knows, whether or not it leads.

use crate::{condemned::Garbage, config::Config, members::Members, problems::NodeProblems};
use baton_catalog::Replica;
use baton_log::Log;
use baton_storage::Store;
use baton_types::Env;
use baton_wire::Transport;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::time::Instant;

/// The state that outlasts terms of leadership.
pub(crate) struct Context {
    pub env: Arc<dyn Env>,
    pub config: Config,
    pub transport: Arc<dyn Transport>,
    pub replica: Arc<Replica>,
    pub deep: Arc<dyn Store>,
    pub log: Arc<dyn Log>,
    pub members: Mutex<Members>,
    /// The files that wait for deletion. They are kept across terms, or frequent elections would keep every file for ever.
    pub garbage: Mutex<Garbage>,
    pub node_problems: Mutex<NodeProblems>,
}

impl Context {
    /// The problems that concern the whole cluster rather than one table, worded for an operator.
    pub fn cluster_problems(&self) -> Vec<String> {
        let mut problems = Vec::from_iter(self.replica.problem());
        problems.extend(self.deep.problems());
        problems.extend(self.node_problems.lock().describe(Instant::now()));
        problems
    }
}
