//! What brokers and coordinators say to each other, to do without the catalog's sequence or its snapshots.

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

/// Asks a coordinator for [`Replica::newest_note`], which spares the caller a listing of deep storage. It needs format 11.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNewestNote;

/// Gives a broker or a coordinator commits that it may lack. The reply is its newest version after that. It needs format 11.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PassOn {
    /// See [`GetNewest::name`].
    pub name: String,
    /// See [`Replica::owner`].
    pub owner: u64,
    /// The version that the first of the commits follows.
    pub after: Version,
    pub commits: Vec<Bytes>,
}

impl PassOn {
    /// The reply of the node with this name and replica.
    pub fn answer(self, name: &str, replica: &Replica) -> Result<Bytes, CallError> {
        require_name(&self.name, name)?;
        if !replica.has_read_head() {
            return Err(restarted());
        }
        if self.owner != replica.owner() {
            return Err(CallError::Failed("one of the two has a catalog that another has taken over from".into()));
        }
        let newest = replica.newest();
        let Some(known) = newest.version.0.checked_sub(self.after.0) else { return answer::<Self>(newest.version) };
        let extended = replica.extend(newest, self.commits.into_iter().skip(known as usize).collect());
        answer::<Self>(extended.map_err(|error| CallError::Failed(error.to_string()))?.version)
    }
}

fn require_name(meant: &str, own: &str) -> Result<(), CallError> {
    if meant == own { Ok(()) } else { Err(CallError::Failed(format!("{own} has its address now"))) }
}

fn restarted() -> CallError {
    CallError::Failed("it has not read the catalog since it started".into())
}

impl GetNewestWhole {
    pub async fn answer(self, env: &Arc<dyn Env>, replica: &Replica) -> Result<Bytes, CallError> {
        let newest = replica.newest();
        answer::<Self>(env.compute(move || baton_catalog::encode(&*newest)).await)
    }
}

impl GetNewest {
    /// The reply of the node with this name and replica.
    pub fn answer(self, name: &str, replica: &Replica) -> Result<Bytes, CallError> {
        require_name(&self.name, name)?;
        answer::<Self>(replica.newest_since(self.known).ok_or_else(restarted)?)
    }
}
