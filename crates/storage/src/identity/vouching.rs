//! Keeps a node that does not remember its cluster from starting on an old copy of it.
//!
//! Nothing in a copy can tell that it is old, so such a node needs the word of one that remembers. It asks through deep
//! storage, which works while no coordinator runs. Both files are empty, and lie among the notes that every node lists:
//!
//! ```text
//! question-ID            from a process that waits
//! question-ID-VERSION    from a running node, with the newest note that it has copied (`confirmations`)
//! ```
//!
//! The newcomer takes that note for its own, so it refuses whatever the other would refuse in its place. An owner that is
//! not yet listed in [`REMEMBERED`] needs nobody's word: it is new, or an operator has just accepted it by a takeover.

use super::Identity;
use crate::{Store, StoreError};
use baton_types::{Format, Version};
use bytes::Bytes;
use std::{sync::LazyLock, time::Duration};
use tokio::time::sleep;

const REMEMBERED: &str = "cluster/remembered";
const QUESTION: &str = "/question-";
const FORMAT_POLL: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// An answer that was copied with deep storage is to an earlier process, and so counts for nothing.
static PROCESS: LazyLock<u64> = LazyLock::new(rand::random);

fn remembered_path(identity: &Identity) -> String {
    format!("{REMEMBERED}/{:016x}", identity.membership.token)
}

fn own_question(identity: &Identity) -> String {
    format!("{}{QUESTION}{:016x}", identity.confirmation_folder(), *PROCESS)
}

/// Has later newcomers wait for a node's word, once the cluster's `format` shows that every node can give it.
pub async fn require_vouching(deep: &dyn Store, identity: &Identity, format: impl Fn() -> Format) {
    while format() < Format::V0_4_1 {
        sleep(FORMAT_POLL).await;
    }
    let path = remembered_path(identity);
    while !matches!(deep.get_if_exists(&path).await, Ok(Some(_))) && deep.create(&path, Bytes::new()).await.is_err() {
        sleep(RETRY_PAUSE).await;
    }
}

pub(super) async fn is_required(deep: &dyn Store, identity: &Identity) -> Result<bool, StoreError> {
    Ok(deep.list(REMEMBERED).await?.contains(&remembered_path(identity)))
}

/// The newest note that a node has answered with. If none has, this makes sure that the question is there.
pub(super) async fn ask(deep: &dyn Store, identity: &Identity) -> Result<Option<Version>, StoreError> {
    let (question, paths) = (own_question(identity), deep.list(&identity.confirmation_folder()).await?);
    let answer = paths.iter().filter_map(|path| path.strip_prefix(&question)?.strip_prefix('-')?.parse().ok()).max();
    if answer.is_none()
        && !paths.contains(&question)
        && let Err(error) = deep.create_unique(&question, Bytes::new()).await
    {
        tracing::warn!(%error, "cannot ask through deep storage who remembers the cluster");
    }
    Ok(answer.map(Version))
}

/// Deletes this process's question, and the answers to it.
pub(super) async fn withdraw(deep: &dyn Store, identity: &Identity) -> Result<(), StoreError> {
    let (question, mut paths) = (own_question(identity), deep.list(&identity.confirmation_folder()).await?);
    paths.retain(|path| path.starts_with(&question));
    if paths.is_empty() { Ok(()) } else { deep.delete_many(&paths).await }
}

pub(super) fn is_question_or_answer(path: &str) -> bool {
    path.contains(QUESTION)
}

/// The answers that a node with this `note` still owes to the questions among `paths`.
pub(super) fn answers_due(paths: &[String], note: Version) -> Vec<String> {
    let questions = paths.iter().filter(|path| path.split_once(QUESTION).is_some_and(|(_, id)| !id.contains('-')));
    questions.map(|question| format!("{question}-{}", note.0)).filter(|answer| !paths.contains(answer)).collect()
}
