//! Entries that all brokers add to, in one folder of deep storage, within a bound in bytes.
//!
//! Each run of a broker writes numbered *parts*, strictly in order. Any broker may merge the parts into the next *base*, which
//! records the last part of each writer that it holds. A reader takes the newest base and the parts after those. So an entry
//! counts once, at whichever point a broker dies, and however late a repeated write arrives. Of two brokers that merge at once,
//! only one can create the file. Nothing goes through the catalog.

use baton_catalog::{decode, encode};
use baton_storage::{Store, StoreError};
use baton_types::{Env, EnvExt, Millis, QueryError, SystemEnv, in_flight::Reservation};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{Instant, timeout};

const STORAGE_TIMEOUT: Duration = Duration::from_secs(20);
/// Parts are merged once there are so many, or once they take the archive's bytes divided by [`PARTS_SHARE`].
const MOST_PARTS: usize = 48;
const PARTS_SHARE: usize = 4;
const READS_AT_ONCE: usize = 16;
/// A merge may delete a file between its listing and its reading, but hardly so often in a row.
const READ_ATTEMPTS: usize = 4;
/// Expired entries are looked for so many times within the retention.
const REVIEWS_PER_RETENTION: u32 = 1_000;
/// A base remembers the writers of so many runs of brokers, beyond those whose parts it has just taken.
const MOST_WRITERS: usize = 4_096;

pub trait Entry: Serialize + DeserializeOwned + Clone + Send + Sync + 'static {
    /// What it takes in memory.
    fn bytes(&self) -> usize;

    /// The time from which its retention counts.
    fn time(&self) -> Millis;

    /// Makes the entries take at most `bytes`, and loses as little as it can.
    fn condense(entries: Vec<Self>, bytes: usize) -> Vec<Self>;
}

pub fn bytes_of<T: Entry>(entries: &[T]) -> usize {
    entries.iter().map(T::bytes).sum()
}

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("deep storage: {0}")]
    Store(#[from] StoreError),
    #[error("{0} in deep storage is damaged; restore it, or delete it to go on without its counts")]
    Damaged(String),
    #[error(transparent)]
    Memory(#[from] QueryError),
}

impl From<ArchiveError> for QueryError {
    fn from(error: ArchiveError) -> Self {
        match error {
            ArchiveError::Memory(error) => error,
            other => Self::Unavailable(other.to_string()),
        }
    }
}

/// The content of a base or a part.
#[derive(Serialize, Deserialize)]
struct File<T> {
    /// For each writer, the number of the last of its parts that these entries include.
    last_parts: BTreeMap<Writer, u64>,
    entries: Vec<T>,
}

impl<T> Default for File<T> {
    fn default() -> Self {
        Self { last_parts: BTreeMap::new(), entries: Vec::new() }
    }
}

/// When a run of a broker began, and a random number.
type Writer = (Millis, u64);

#[derive(Clone, Copy)]
enum Name {
    Base(u64),
    Part { writer: Writer, number: u64, bytes: usize },
}

impl Name {
    fn parse(path: &str) -> Option<Self> {
        match path.rsplit('/').next()?.split('-').collect::<Vec<_>>()[..] {
            ["base", number] => Some(Self::Base(number.parse().ok()?)),
            ["part", began, random, number, bytes] => {
                let writer = (began.parse().ok()?, random.parse().ok()?);
                Some(Self::Part { writer, number: number.parse().ok()?, bytes: bytes.parse().ok()? })
            }
            _ => None,
        }
    }

    fn path(self, folder: &str) -> String {
        match self {
            Self::Base(number) => format!("{folder}/base-{number}"),
            Self::Part { writer: (began, random), number, bytes } => {
                format!("{folder}/part-{began}-{random}-{number}-{bytes}")
            }
        }
    }
}

/// All that an archive has.
struct Content<T> {
    /// The number of the newest base, or zero.
    base: u64,
    all: File<T>,
    /// The listing that it was read by.
    names: Vec<Name>,
    memory: Reservation,
}

/// Where and how entries are kept.
#[derive(Clone, Copy)]
pub struct Archive {
    pub folder: &'static str,
    pub bytes: usize,
    pub retention: Duration,
    /// Whether a damaged file is an error. Otherwise it counts as empty.
    pub is_exact: bool,
}

async fn within_timeout<T>(request: impl Future<Output = Result<T, StoreError>>) -> Result<T, StoreError> {
    let timed_out = |_| StoreError::Failed("it does not answer".into());
    timeout(STORAGE_TIMEOUT, request).await.map_err(timed_out)?
}

impl Archive {
    /// All entries, with the reservation of their memory. Some may have expired since the last merge.
    pub async fn read<T: Entry>(&self, deep: &dyn Store) -> Result<(Vec<T>, Reservation), ArchiveError> {
        self.content(deep).await.map(|content| (content.all.entries, content.memory))
    }

    async fn list(&self, deep: &dyn Store) -> Result<Vec<Name>, StoreError> {
        Ok(within_timeout(deep.list(self.folder)).await?.iter().filter_map(|path| Name::parse(path)).collect())
    }

    async fn content<T: Entry>(&self, deep: &dyn Store) -> Result<Content<T>, ArchiveError> {
        for _ in 1..READ_ATTEMPTS {
            match self.content_as_listed(deep).await {
                Err(ArchiveError::Store(StoreError::NotFound(_))) => {}
                content => return content,
            }
        }
        self.content_as_listed(deep).await
    }

    async fn content_as_listed<T: Entry>(&self, deep: &dyn Store) -> Result<Content<T>, ArchiveError> {
        let names = self.list(deep).await?;
        let base = newest_base(&names);
        let mut all = if base > 0 { self.load(deep, Name::Base(base)).await? } else { File::default() };
        let is_new = |name: &Name| matches!(name, Name::Part { writer, number, .. } if Some(number) > all.last_parts.get(writer));
        let parts: Vec<_> = names.iter().copied().filter(is_new).collect();
        let mut memory = Reservation::new(bytes_of(&all.entries))?;
        let mut loads = stream::iter(parts).map(|name| self.load::<T>(deep, name)).buffered(READS_AT_ONCE);
        while let Some(File { last_parts, entries }) = loads.try_next().await? {
            memory.grow(bytes_of(&entries))?;
            all.entries.extend(entries);
            for (writer, number) in last_parts {
                all.last_parts.entry(writer).and_modify(|last| *last = number.max(*last)).or_insert(number);
            }
        }
        // A listing is not atomic. One that ran beside a merge may lack both its base and the parts that it deleted.
        if !names.is_empty() && newest_base(&self.list(deep).await?) != base {
            return Err(StoreError::NotFound(Name::Base(base).path(self.folder)).into());
        }
        Ok(Content { base, all, names, memory })
    }

    async fn load<T: Entry>(&self, deep: &dyn Store, name: Name) -> Result<File<T>, ArchiveError> {
        let path = name.path(self.folder);
        let bytes = within_timeout(deep.get_or_damaged(&path)).await?;
        match SystemEnv.compute(move || decode(&bytes)).await {
            Ok(file) => Ok(file),
            Err(_) if self.is_exact => Err(ArchiveError::Damaged(path)),
            Err(error) => {
                tracing::warn!(path, %error, "skipping a damaged file");
                Ok(File::default())
            }
        }
    }

    /// Merges the parts into a new base, without the entries that have expired by `now`, and deletes all that this replaces.
    async fn merge<T: Entry>(&self, deep: &dyn Store, now: Millis) -> Result<(), ArchiveError> {
        let Content { base, mut all, names, memory } = self.content::<T>(deep).await?;
        let (before, oldest) = (all.entries.len(), now.saturating_sub(self.retention.as_millis() as Millis));
        all.entries.retain(|entry| entry.time() > oldest);
        if all.entries.len() == before && matches!(names[..], [] | [Name::Base(_)]) {
            return Ok(());
        }
        let is_listed = |own: &Writer| names.iter().any(|it| matches!(it, Name::Part { writer, .. } if writer == own));
        let mut surplus = all.last_parts.len().saturating_sub(MOST_WRITERS);
        all.last_parts.retain(|writer, _| {
            let is_forgotten = surplus > 0 && !is_listed(writer);
            surplus -= usize::from(is_forgotten);
            !is_forgotten
        });
        let most = self.bytes;
        let bytes =
            SystemEnv.background(move || encode(&File { entries: T::condense(all.entries, most), ..all })).await;
        drop(memory);
        match within_timeout(deep.create(&Name::Base(base + 1).path(self.folder), bytes)).await {
            Err(StoreError::Exists(_)) => return Ok(()),
            created => created?,
        }
        // A broker that was held up may have created a base of a number that had been deleted. Nobody reads that one.
        if newest_base(&self.list(deep).await?) == base + 1 {
            within_timeout(deep.delete_many(&names.iter().map(|it| it.path(self.folder)).collect::<Vec<_>>())).await?;
        }
        Ok(())
    }
}

fn newest_base(names: &[Name]) -> u64 {
    names.iter().map(|name| if let Name::Base(number) = name { *number } else { 0 }).max().unwrap_or(0)
}

/// One run of a broker's way of adding to an [`Archive`].
pub struct Appender<T> {
    archive: Archive,
    writer: Writer,
    started: Instant,
    parts_made: u64,
    /// A part whose write has failed, or may yet succeed. It is written again as it is, before any other.
    unconfirmed: Option<(Name, Bytes)>,
    waiting: Vec<T>,
    reviewed_at: Option<Instant>,
}

impl<T: Entry> Appender<T> {
    pub fn new(archive: Archive) -> Self {
        let (writer, started) = ((SystemEnv.now(), SystemEnv.random()), Instant::now());
        Self { archive, writer, started, parts_made: 0, unconfirmed: None, waiting: Vec::new(), reviewed_at: None }
    }

    /// The earlier of the wall clock and the time that has been measured since the start. So a leap deletes nothing.
    fn now(&self) -> Millis {
        SystemEnv.now().min(self.writer.0 + self.started.elapsed().as_millis() as Millis)
    }

    /// Writes the entries, and returns whether there were any. After an error, the next call writes them too.
    pub async fn append(&mut self, deep: &dyn Store, entries: Vec<T>) -> Result<bool, StoreError> {
        self.waiting.extend(entries);
        if bytes_of(&self.waiting) > self.archive.bytes / 2 {
            let (waiting, most) = (self.waiting.clone(), self.archive.bytes / 2);
            self.waiting = SystemEnv.background(move || T::condense(waiting, most)).await;
        }
        let has_any = self.unconfirmed.is_some() || !self.waiting.is_empty();
        loop {
            if let Some((name, bytes)) = &self.unconfirmed {
                match within_timeout(deep.create(&name.path(self.archive.folder), bytes.clone())).await {
                    Ok(()) | Err(StoreError::Exists(_)) => self.unconfirmed = None,
                    Err(error) => return Err(error),
                }
            }
            if self.waiting.is_empty() {
                return Ok(has_any);
            }
            self.parts_made += 1;
            let (writer, number, entries) = (self.writer, self.parts_made, std::mem::take(&mut self.waiting));
            let name = Name::Part { writer, number, bytes: bytes_of(&entries) };
            let file = File { last_parts: [(writer, number)].into(), entries };
            self.unconfirmed = Some((name, SystemEnv.compute(move || encode(&file)).await));
        }
    }

    /// Merges the archive if it is time to look for expired entries, or if it `has_grown` by too many parts.
    pub async fn tidy(&mut self, deep: &dyn Store, has_grown: bool) -> Result<(), ArchiveError> {
        let Archive { bytes: most_bytes, retention, .. } = self.archive;
        let mut is_due = self.reviewed_at.is_none_or(|at| at.elapsed() >= retention / REVIEWS_PER_RETENTION);
        if has_grown && !is_due {
            let names = self.archive.list(deep).await?;
            let bytes: usize = names.iter().map(|it| if let Name::Part { bytes, .. } = it { *bytes } else { 0 }).sum();
            is_due = names.len() > MOST_PARTS || bytes > most_bytes / PARTS_SHARE;
        }
        if is_due {
            self.archive.merge::<T>(deep, self.now()).await?;
            self.reviewed_at = Some(Instant::now());
        }
        Ok(())
    }
}
