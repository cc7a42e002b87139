//! The sequence in etcd.
//!
//! ```text
//! PREFIX/head               the newest position. An append is a compare-and-swap on it, so no trim can fool a writer
//! PREFIX/cluster            the identity of the cluster that this catalog belongs to
//! PREFIX/pulses/PROCESS     a count by which a copy of this etcd is told from it. Each start of a coordinator adds one
//! PREFIX/last-pulse/TOKEN   the last count that has reached deep storage, by which a copy of that is told from it
//! PREFIX/confirmed          the highest position that has been confirmed to a client, of which deep storage has a note too
//! PREFIX/commits/N          a `Stored`, which holds the start of commit N
//! PREFIX/parts/N/NONCE/I    the rest of a commit that is too large for one request, put before the swap
//! ```

mod members;
mod proto;
mod usage;

use super::checksum;
use crate::{Appended, CatalogAddress, Read, Sequence, StoreError, Usage};
use async_trait::async_trait;
use baton_types::Version;
use bytes::Bytes;
use members::{EtcdError, HEAVY, Members, QUICK};
use prost::Message;
use proto::{Compact, DeleteRange, Entry, Equals, Operation, Put, Range, Txn};
use tokio_rustls::rustls::ClientConfig;

pub use members::etcd_runtime;

/// A larger commit is stored in parts of this size, which is well below etcd's default limit of 1.5 MiB for a request.
const PART_BYTES: usize = 256 << 10;
/// One read returns at most this many commits, so that a response has at most 8 MiB.
const READ_COMMITS: u64 = 32;
/// So many commits are read together with the head, in one round trip. A busy broker is seldom further behind.
const COMMITS_WITH_HEAD: u64 = 2;
/// An idle catalog is never trimmed, so etcd's history is also compacted after so many pulses, or about an hour.
const PULSES_PER_COMPACTION: u64 = 2_000;

/// A [`Sequence`] under one prefix of an etcd.
pub struct EtcdSequence {
    members: Members,
    meter: usage::Meter,
    prefix: String,
}

/// The value of a commit's key.
#[derive(Message)]
struct Stored {
    /// Tells this append from any other, when a repeated request finds the position taken.
    #[prost(fixed64, tag = 1)]
    nonce: u64,
    #[prost(bytes = "bytes", tag = 2)]
    start: Bytes,
    #[prost(uint32, tag = 3)]
    further_parts: u32,
}

impl EtcdSequence {
    /// `endpoints` are `HOST:PORT`. Clusters that share an etcd differ in `prefix`. Fails unless a quorum answers.
    pub async fn connect(endpoints: &[String], prefix: &str) -> Result<Self, StoreError> {
        Self::connect_with(endpoints, prefix, None).await
    }

    /// As [`Self::connect`], with TLS if it is given. etcd takes the common name in a client's certificate for its
    /// user.
    pub async fn connect_with(
        endpoints: &[String],
        prefix: &str,
        tls: Option<ClientConfig>,
    ) -> Result<Self, StoreError> {
        let meter = usage::Meter::new(endpoints, tls.clone());
        let sequence =
            Self { members: Members::new(endpoints, tls)?, meter, prefix: prefix.trim_end_matches('/').into() };
        sequence.head().await?;
        Ok(sequence)
    }

    pub(crate) fn address(&self) -> CatalogAddress {
        let id = self.members.cluster_id().expect("a member answered when the sequence was connected");
        CatalogAddress::Etcd { id, prefix: self.prefix.clone() }
    }

    pub(crate) async fn identity(&self) -> Result<Option<Bytes>, StoreError> {
        self.value(self.identity_key()).await
    }

    /// Sets the catalog's identity, unless it has one already.
    pub(crate) async fn set_first_identity(&self, value: Bytes) -> Result<(), StoreError> {
        let then = vec![Operation::put(self.identity_key(), value)];
        self.members.call(Txn { condition: Some(Equals::absent(self.identity_key())), then }, HEAVY).await?;
        Ok(())
    }

    pub(crate) async fn set_identity(&self, value: Bytes) -> Result<(), StoreError> {
        self.members.call(Put { key: self.identity_key(), value }, HEAVY).await?;
        Ok(())
    }

    /// Gives an empty catalog its identity and its head in one step, as if the commits up to there had been trimmed.
    pub(crate) async fn begin_after(&self, head: Version, identity: Bytes) -> Result<(), StoreError> {
        let puts = [(self.head_key(), head.to_string().into()), (self.identity_key(), identity.clone())];
        let then = puts.map(|(key, value)| Operation::put(key, value)).into();
        self.members.call(Txn { condition: Some(Equals::absent(self.identity_key())), then }, HEAVY).await?;
        match self.identity().await? == Some(identity) {
            true => Ok(()),
            false => Err(StoreError::Failed("another cluster has begun to use this etcd and prefix".into())),
        }
    }

    /// The highest position that [`Sequence::confirm`] has recorded, or 0.
    pub(crate) async fn confirmed(&self) -> Result<Version, StoreError> {
        self.number(self.confirmed_key()).await.map(Version)
    }

    pub(crate) async fn pulse_count(&self, process: &str) -> Result<u64, StoreError> {
        self.number(self.pulse_key(process)).await
    }

    /// Raises the count of a process, and returns it. A request that arrives late cannot lower it again.
    pub(crate) async fn count_pulse(&self, process: &str) -> Result<u64, StoreError> {
        let key = self.pulse_key(process);
        let count = self.pulse_count(process).await? + 1;
        let then = vec![Operation::put(key.clone(), count.to_string().into())];
        // If the condition fails, another copy of this request has raised the count.
        let response = self.members.call(Txn { condition: Some(has_number(key, count - 1)), then }, HEAVY).await?;
        if count % PULSES_PER_COMPACTION == 0 {
            self.compact(response.header.unwrap_or_default().revision).await?;
        }
        Ok(count)
    }

    /// The last pulse of the owner with this token.
    pub(crate) async fn last_pulse(&self, token: u64) -> Result<Option<Bytes>, StoreError> {
        self.value(self.last_pulse_key(token)).await
    }

    /// Replaces the last pulse if it is still `seen`. Returns whether it is known to have been replaced.
    pub(crate) async fn swap_last_pulse(
        &self,
        token: u64,
        seen: Option<Bytes>,
        next: Bytes,
    ) -> Result<bool, StoreError> {
        let key = self.last_pulse_key(token);
        let condition = Some(seen.map_or_else(|| Equals::absent(key.clone()), |seen| Equals::value(key.clone(), seen)));
        Ok(self.members.call(Txn { condition, then: vec![Operation::put(key, next)] }, HEAVY).await?.succeeded)
    }

    /// Compacts etcd's own history up to a revision that it has reported. Until then it keeps what was deleted, and
    /// every old value of a key.
    async fn compact(&self, revision: i64) -> Result<(), StoreError> {
        match self.members.call(Compact { revision }, HEAVY).await {
            // A revision that etcd has reported is out of range once somebody has compacted that far.
            Ok(_) | Err(EtcdError::RevisionOutOfRange(_)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    fn pulse_key(&self, process: &str) -> String {
        format!("{}/pulses/{process}", self.prefix)
    }

    fn last_pulse_key(&self, token: u64) -> String {
        format!("{}/last-pulse/{token:016x}", self.prefix)
    }

    fn confirmed_key(&self) -> String {
        format!("{}/confirmed", self.prefix)
    }

    fn identity_key(&self) -> String {
        format!("{}/cluster", self.prefix)
    }

    fn head_key(&self) -> String {
        format!("{}/head", self.prefix)
    }

    fn key(&self, folder: &str, position: u64) -> String {
        format!("{}/{folder}/{position:016}", self.prefix)
    }

    fn part_key(&self, position: Version, nonce: u64, part: u32) -> String {
        format!("{}/{nonce:016x}/{part}", self.key("parts", position.0))
    }

    pub(crate) async fn head(&self) -> Result<u64, StoreError> {
        self.number(self.head_key()).await
    }

    /// The number that a key holds, or 0 if the key is absent.
    async fn number(&self, key: String) -> Result<u64, StoreError> {
        number_in(&self.members.call(Range { key, end: String::new() }, QUICK).await?.entries)
    }

    fn commits(&self, from: Version, end: u64) -> Range {
        Range { key: self.key("commits", from.0), end: self.key("commits", end) }
    }

    /// The head, and the first [`COMMITS_WITH_HEAD`] commits from `from` on that there are at that head.
    async fn head_and_commits(&self, from: Version) -> Result<(u64, Vec<Entry>), StoreError> {
        let ranges =
            [Range { key: self.head_key(), end: String::new() }, self.commits(from, from.0 + COMMITS_WITH_HEAD)];
        let response =
            self.members.call(Txn { condition: None, then: ranges.map(Operation::range).into() }, QUICK).await?;
        let found: Vec<_> = response.outcomes.into_iter().filter_map(|outcome| outcome.range).collect();
        let [head, commits] =
            <[_; 2]>::try_from(found).map_err(|_| StoreError::Failed("etcd answered only a part of a read".into()))?;
        Ok((number_in(&head.entries)?, commits.entries))
    }

    async fn value(&self, key: String) -> Result<Option<Bytes>, StoreError> {
        let mut response = self.members.call(Range { key, end: String::new() }, HEAVY).await?;
        Ok(response.entries.pop().map(|entry| entry.value))
    }

    /// Puts a commit together from its parts. `None` if a part is missing or anything is damaged.
    async fn assemble(&self, position: Version, value: Bytes) -> Result<Option<Bytes>, StoreError> {
        let Ok(Stored { nonce, start, further_parts }) = Stored::decode(value) else { return Ok(None) };
        let mut whole = Vec::from(start);
        for part in 0..further_parts {
            let Some(bytes) = self.value(self.part_key(position, nonce, part)).await? else { return Ok(None) };
            whole.extend_from_slice(&bytes);
        }
        Ok(checksum::verify(position, &whole.into()))
    }

    /// Explains why the commit at `position`, which is at or below the head, could not be read.
    async fn trimmed_or_damaged(&self, position: Version) -> Result<Read, StoreError> {
        let (before, key) = (self.key("commits", position.0 - 1), self.key("commits", position.0));
        // A trim deletes from the start, all at once.
        let left = self.members.call(Range { key: before, end: self.key("commits", position.0 + 1) }, HEAVY).await?;
        if left.entries.is_empty() { Ok(Read::Trimmed) } else { Err(damaged(&key)) }
    }
}

#[async_trait]
impl Sequence for EtcdSequence {
    async fn append(&self, position: Version, commit: Bytes) -> Result<Appended, StoreError> {
        let whole = checksum::add(position, &commit);
        let mut parts = whole.chunks(PART_BYTES).map(|part| whole.slice_ref(part));
        let mut stored = Stored { nonce: rand::random(), start: parts.next().unwrap_or_default(), further_parts: 0 };
        for value in parts {
            let key = self.part_key(position, stored.nonce, stored.further_parts);
            self.members.call(Put { key, value }, HEAVY).await?;
            stored.further_parts += 1;
        }

        let key = self.key("commits", position.0);
        let value = Bytes::from(stored.encode_to_vec());
        let condition = has_number(self.head_key(), position.0 - 1);
        let puts = [(self.head_key(), position.to_string().into()), (key.clone(), value.clone())];
        let then = puts.map(|(key, value)| Operation::put(key, value)).into();
        if self.members.call(Txn { condition: Some(condition), then }, HEAVY).await?.succeeded {
            return Ok(Appended::Yes);
        }
        match self.value(key).await? {
            Some(found) if found == value => Ok(Appended::Yes),
            None if self.head().await? < position.0 => Err(super::ends_before(position)),
            _ => Ok(Appended::Taken),
        }
    }

    async fn read(&self, from: Version) -> Result<Read, StoreError> {
        let (head, mut entries) = self.head_and_commits(from).await?;
        let after_head = head + 1;
        if from.0 > after_head {
            return Err(super::ends_before(from));
        }
        let end = after_head.min(from.0 + READ_COMMITS);
        let mut commits = Vec::new();
        if end - from.0 > COMMITS_WITH_HEAD {
            entries = self.members.call(self.commits(from, end), HEAVY).await?.entries;
        }
        let mut entries = entries.into_iter();
        for position in (from.0..end).map(Version) {
            let commit = match entries.next().filter(|entry| entry.key == self.key("commits", position.0)) {
                Some(entry) => self.assemble(position, entry.value).await?,
                None => None,
            };
            let Some(commit) = commit else { return self.trimmed_or_damaged(position).await };
            commits.push(commit);
        }
        Ok(Read::Commits { commits, head: end == after_head })
    }

    async fn usage(&self) -> Option<Usage> {
        self.meter.read().await
    }

    async fn trim(&self, through: Version) -> Result<(), StoreError> {
        let mut revision = 0;
        // Commits go first, so that one that is still there has all its parts.
        for folder in ["commits", "parts"] {
            let range = DeleteRange { key: self.key(folder, 0), end: self.key(folder, through.0 + 1) };
            revision = self.members.call(range, HEAVY).await?.header.unwrap_or_default().revision;
        }
        self.compact(revision).await
    }

    /// A request that arrives late cannot lower the record again.
    async fn confirm(&self, position: Version) -> Result<(), StoreError> {
        loop {
            let (key, recorded) = (self.confirmed_key(), self.confirmed().await?);
            let then = vec![Operation::put(key.clone(), position.to_string().into())];
            let raise = Txn { condition: Some(has_number(key, recorded.0)), then };
            if recorded >= position || self.members.call(raise, HEAVY).await?.succeeded {
                return Ok(());
            }
        }
    }
}

/// The number in the first entry, or 0 if there is none.
fn number_in(entries: &[Entry]) -> Result<u64, StoreError> {
    let Some(entry) = entries.first() else { return Ok(0) };
    let number = str::from_utf8(&entry.value).ok().and_then(|text| text.parse().ok());
    number.ok_or_else(|| damaged(&entry.key))
}

/// The condition that a key holds `number`. An absent key counts as 0.
fn has_number(key: String, number: u64) -> Equals {
    if number == 0 { Equals::absent(key) } else { Equals::value(key, number.to_string().into()) }
}

fn damaged(key: &str) -> StoreError {
    StoreError::Failed(format!("the catalog's key {key} in etcd is damaged or missing; see docs/guides/catalog.md"))
}
