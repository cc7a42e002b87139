//! What a broker asks, to do without the catalog's sequence or its snapshots.

use crate::{CallError, answer};
use baton_catalog::Replica;
use baton_types::{Env, EnvExt, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Asks a coordinator for a snapshot of the head, while deep storage does not answer. It needs format 9.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCatalog;

/// Asks a broker or a coordinator for its newest version of the catalog. It needs format 9.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNewest {
    /// The node that is meant. Another may have its address by now, and cannot speak for it.
    pub name: String,
    /// The caller's own newest version.
    pub known: Version,
}

/// Asks for a snapshot of that version, if the commits that lead there are no longer kept. It needs format 10.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNewestWhole;

impl GetNewestWhole {
    pub async fn answer(self, env: &Arc<dyn Env>, replica: &Replica) -> Result<Bytes, CallError> {
        let newest = replica.newest();
        answer::<Self>(env.compute(move || baton_catalog::encode(&*newest)).await)
    }
}

impl GetNewest {
    /// The reply of the node with this name and replica.
    pub fn answer(self, name: &str, replica: &Replica) -> Result<Bytes, CallError> {
        if self.name != name {
            return Err(CallError::Failed(format!("{name} has its address now")));
        }
        let restarted = || CallError::Failed("it has not read the catalog since it started".into());
        answer::<Self>(replica.newest_since(self.known).ok_or_else(restarted)?)
    }
}
