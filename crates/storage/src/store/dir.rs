//! A store in a directory. A file is written under `.tmp/`, synced, given its name unless that is taken, and then its
//! folder is synced.

use super::{
    CLOCK_FILE,
    deletion_pace::{self, DeletionPace},
    mapped,
};
use crate::{Store, StoreError};
use async_trait::async_trait;
use baton_types::{Millis, ThreadUsage, time::SECOND};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::{BTreeSet, VecDeque},
    fs::{self, File},
    hash::{DefaultHasher, Hash, Hasher},
    io::{self, ErrorKind, Read, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Component, Path, PathBuf},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};
use tempfile::NamedTempFile;
use tokio::{sync::Semaphore, time};

const TEMP_FOLDER: &str = ".tmp";
/// A temporary file this old is taken for a dead writer's. If the writer was only paused, its write fails.
const TEMP_STALE: Duration = Duration::from_secs(600);
/// Threads that a hung disk can hold, for reads and for writes each. Further calls wait without a thread.
const THREADS: usize = 48;

/// A [`Store`] in a directory. Its blocking calls run on a bounded number of threads.
#[derive(Clone)]
pub struct DirStore {
    dir: Arc<Dir>,
    readers: Arc<Semaphore>,
    writers: Arc<Semaphore>,
    /// This is locked during a turn of deletions. The kernel serialises the deletions in one folder anyway.
    deletions: Arc<tokio::sync::Mutex<DeletionPace>>,
}

/// The blocking operations of a [`DirStore`].
pub(crate) struct Dir {
    root: PathBuf,
    /// Whether the directory is a node's own: no other process uses it, and it is only a cache.
    own: bool,
    /// Folders whose own entry, and those of their parents, this process has synced.
    durable_folders: Mutex<BTreeSet<PathBuf>>,
    /// When stale temporary files were last removed.
    swept: Mutex<Instant>,
    /// The folder and the inode of [`Store::anchor`]. The device is left out, since a new mount may get another number.
    anchor: OnceLock<(PathBuf, u64)>,
    /// Why the last look did not find the anchor, if it did not.
    anchor_problem: Mutex<Option<String>>,
}

impl DirStore {
    /// Opens deep storage, which other processes write too. `get` reads the file into memory.
    pub fn shared(root: impl AsRef<Path>) -> Result<Self, StoreError> {
        Self::open(root.as_ref(), false)
    }

    /// Whether a file of this size on a node's own disk is mapped. A smaller one is read into memory, which is faster,
    /// and takes none of the mappings that the kernel allows a process.
    pub fn maps(bytes: u64) -> bool {
        bytes > 8 << 10
    }

    /// Opens a node's own disk. `get` maps all but small files, and the mapping outlives the file's deletion.
    pub fn mapped(root: impl AsRef<Path>) -> Result<Self, StoreError> {
        Self::open(root.as_ref(), true)
    }

    /// The size of the file system that it is on, if that can be found out.
    pub fn disk_bytes(&self) -> Option<u64> {
        let path = std::ffi::CString::new(self.dir.root.as_os_str().as_encoded_bytes()).ok()?;
        // SAFETY: all zeros is a valid `statvfs`, and the path ends with a zero byte.
        let (result, disk) = unsafe {
            let mut disk: libc::statvfs = std::mem::zeroed();
            (libc::statvfs(path.as_ptr(), &mut disk), disk)
        };
        let bytes = u128::from(disk.f_blocks) * u128::from(disk.f_frsize);
        u64::try_from(bytes).ok().filter(|_| result == 0)
    }

    fn open(root: &Path, own: bool) -> Result<Self, StoreError> {
        let failed = |error| StoreError::Failed(format!("cannot use the directory {}: {error}", root.display()));
        let root = std::path::absolute(root).map_err(failed)?;
        create_durable_dir(&root).map_err(failed)?;
        let (durable_folders, anchor, anchor_problem) = Default::default();
        let dir = Dir { root, own, durable_folders, swept: Mutex::new(Instant::now()), anchor, anchor_problem };
        dir.sweep(if own { Duration::ZERO } else { TEMP_STALE });
        let threads = || Arc::new(Semaphore::new(THREADS));
        Ok(Self { dir: Arc::new(dir), readers: threads(), writers: threads(), deletions: Arc::default() })
    }

    /// Takes paths from the front and deletes their files, until none is left or one has failed.
    pub(crate) async fn delete_in_order(&self, paths: &mut VecDeque<String>) -> Result<(), StoreError> {
        while !paths.is_empty() {
            let mut pace = self.deletions.lock().await;
            let pause = pace.pause(time::Instant::now());
            if !pause.is_zero() {
                time::sleep(pause).await;
            }
            let mut rest = std::mem::take(paths);
            let turn = move |dir: &Dir| (dir.delete_some(&mut rest), rest);
            let ((deleted, cpu), rest) = self.writing(turn).await;
            *paths = rest;
            pace.charge(cpu, time::Instant::now());
            deleted?;
        }
        Ok(())
    }

    pub(crate) async fn reading<T: Send + 'static>(&self, work: impl FnOnce(&Dir) -> T + Send + 'static) -> T {
        self.blocking(&self.readers, work).await
    }

    pub(crate) async fn writing<T: Send + 'static>(&self, work: impl FnOnce(&Dir) -> T + Send + 'static) -> T {
        self.blocking(&self.writers, work).await
    }

    async fn blocking<T: Send + 'static>(
        &self,
        threads: &Arc<Semaphore>,
        work: impl FnOnce(&Dir) -> T + Send + 'static,
    ) -> T {
        let permit = threads.clone().acquire_owned().await;
        let dir = self.dir.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _held_until_the_disk_answers = permit;
            work(&dir)
        });
        match task.await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and drops this task next.
            Err(_) => std::future::pending().await,
        }
    }
}

#[async_trait]
impl Store for DirStore {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        let path = inside(path)?;
        self.writing(move |dir| dir.create(&path, &bytes).map_err(|error| dir.error("write", &path, error))).await
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        let path = inside(path)?;
        self.reading(move |dir| dir.read(&path, || dir.get(&path))).await
    }

    async fn get_range(&self, path: &str, range: Range<usize>) -> Result<Bytes, StoreError> {
        let path = inside(path)?;
        self.reading(move |dir| dir.read(&path, || dir.get_range(&path, range.clone()))).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let folder = inside(folder)?;
        self.reading(move |dir| dir.list(&folder).map_err(|error| dir.error("list", &folder, error))).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        self.delete_many(&[path.into()]).await
    }

    async fn delete_many(&self, paths: &[String]) -> Result<(), StoreError> {
        let mut rest: VecDeque<_> = paths.iter().cloned().collect();
        let mut outcome = Ok(());
        while !rest.is_empty() {
            outcome = outcome.and(self.delete_in_order(&mut rest).await);
        }
        outcome
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        let path = inside(path)?;
        self.writing(move |dir| dir.restore(&path, &bytes).map_err(|error| dir.error("restore", &path, error))).await
    }

    /// Reads the time from a file that it has just written. On NFS that is the server's clock.
    async fn now(&self) -> Result<Option<Millis>, StoreError> {
        self.restore(CLOCK_FILE, Bytes::new()).await?;
        let written = self.reading(|dir| {
            fs::metadata(dir.full_path(CLOCK_FILE)).map_err(|error| dir.error("read", CLOCK_FILE, error))
        });
        Ok(Some(written.await?.mtime().saturating_mul(SECOND)))
    }

    async fn anchor(&self, folder: &str) -> Result<(), StoreError> {
        let folder = inside(folder)?;
        let anchor = move |dir: &Dir| {
            let path = dir.root.join(&folder);
            let inode = fs::metadata(&path).map_err(|error| dir.error("find", &folder, error))?.ino();
            dir.anchor.get_or_init(|| (path, inode));
            Ok(())
        };
        self.reading(anchor).await
    }

    fn problems(&self) -> Vec<String> {
        Vec::from_iter(self.dir.anchor_problem.lock().clone())
    }

    fn fingerprint(&self, path: &str) -> Option<u64> {
        if !self.dir.own {
            return None;
        }
        let file = fs::metadata(self.dir.root.join(path)).ok();
        let mut hasher = DefaultHasher::new();
        (file.map(|it| (it.ino(), it.size(), it.ctime(), it.ctime_nsec())), mapped::faults()).hash(&mut hasher);
        Some(hasher.finish())
    }
}

impl Dir {
    /// Deletes from the front for one turn, which ends early at a failure. Also gives the CPU time that it took.
    fn delete_some(&self, paths: &mut VecDeque<String>) -> (Result<(), StoreError>, Duration) {
        let began = Instant::now();
        let cpu_before = ThreadUsage::cpu_time();
        let mut deleted = Ok(());
        while let Some(path) = paths.pop_front() {
            deleted = self.delete(&path);
            if deleted.is_err() || began.elapsed() >= deletion_pace::TURN {
                break;
            }
        }
        (deleted, ThreadUsage::cpu_time() - cpu_before)
    }

    fn delete(&self, path: &str) -> Result<(), StoreError> {
        let target = self.root.join(inside(path)?);
        match self.require_in_place().and_then(|()| fs::remove_file(target)) {
            Err(error) if !self.is_absence(&error) => Err(self.error("delete", path, error)),
            _ => Ok(()),
        }
    }

    fn restore(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        let target = self.root.join(path);
        let folder = target.parent().unwrap_or(&self.root);
        self.prepare_folder(folder)?;
        let temp = self.temp_with(bytes)?;
        temp.as_file().sync_all()?;
        temp.persist(&target)?;
        File::open(folder)?.sync_all()?;
        self.require_in_place()
    }

    /// The file is durable after `AlreadyExists` too: its writer may have died before it synced the folder.
    fn create(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        let target = self.root.join(path);
        let folder = target.parent().unwrap_or(&self.root);
        self.prepare_folder(folder)?;
        let named = if target.try_exists()? {
            Err(ErrorKind::AlreadyExists.into())
        } else {
            let temp = self.temp_with(bytes)?;
            temp.as_file().sync_all()?;
            temp.persist_noclobber(&target).map(drop).map_err(|failed| failed.error)
        };
        File::open(folder)?.sync_all()?;
        self.require_in_place()?;
        named
    }

    /// Gives the file `original`, which holds `bytes`, a copy that a loss of power may take or tear. On a full disk
    /// the copy is only a second name.
    pub(crate) fn copy_unsynced(&self, original: &str, copy: &str, bytes: &[u8]) -> Result<(), StoreError> {
        let target = self.root.join(copy);
        let named = match self.temp_with(bytes) {
            Ok(temp) => temp.persist_noclobber(&target).map(drop).map_err(|failed| failed.error),
            Err(_) => fs::hard_link(self.root.join(original), &target),
        };
        named.map_err(|error| self.error("write", copy, error))
    }

    pub(crate) fn full_path(&self, path: &str) -> PathBuf {
        self.root.join(path)
    }

    /// Runs a read of one file, and tells a fault of that file from one of the whole disk.
    fn read(&self, path: &str, read: impl Fn() -> io::Result<Bytes>) -> Result<Bytes, StoreError> {
        // File systems with checksums report a mismatch in one of these ways.
        let is_damage = |error: &io::Error| matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG));
        // The second read comes between two proofs that the disk works, so a brief outage is not taken for damage.
        match read() {
            Err(error) if is_damage(&error) && self.works() => match read() {
                Err(error) if is_damage(&error) && self.works() => {
                    Err(StoreError::Unreadable(self.error("read", path, error).to_string()))
                }
                again => again.map_err(|error| self.error("read", path, error)),
            },
            first => first.map_err(|error| self.error("read", path, error)),
        }
    }

    /// Whether a new file can be written, synced and read.
    fn works(&self) -> bool {
        self.temp_with(b"probe").is_ok_and(|temp| temp.as_file().sync_all().is_ok() && fs::read(temp.path()).is_ok())
    }

    fn get(&self, path: &str) -> io::Result<Bytes> {
        let path = self.root.join(path);
        if !self.own {
            return Ok(fs::read(path)?.into());
        }
        let mut file = File::open(path)?;
        let size = file.metadata()?.len();
        if DirStore::maps(size) {
            return Ok(Bytes::from_owner(mapped::Mapping::of(&file)?));
        }
        let mut bytes = vec![0; size as usize];
        file.read_exact(&mut bytes)?;
        Ok(bytes.into())
    }

    fn get_range(&self, path: &str, range: Range<usize>) -> io::Result<Bytes> {
        let mut file = File::open(self.root.join(path))?;
        let mut bytes = Vec::with_capacity(range.len());
        file.seek(SeekFrom::Start(range.start as u64))?;
        file.take(range.len() as u64).read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }

    pub(crate) fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.require_in_place()?;
        let entries = match fs::read_dir(self.root.join(folder)) {
            Err(error) if self.is_absence(&error) => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut paths = Vec::new();
        for entry in entries {
            let entry = entry?;
            if !entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                paths.extend(Path::new(folder).join(entry.file_name()).into_os_string().into_string());
            }
        }
        self.require_in_place()?;
        paths.sort_unstable();
        Ok(paths)
    }

    /// Writes a temporary file. It is removed again when it is dropped, so a failed write leaves nothing behind.
    fn temp_with(&self, bytes: &[u8]) -> io::Result<NamedTempFile> {
        if let Some(mut swept) = self.swept.try_lock().filter(|swept| swept.elapsed() > TEMP_STALE) {
            *swept = Instant::now();
            self.sweep(TEMP_STALE);
        }
        let folder = self.root.join(TEMP_FOLDER);
        self.prepare_folder(&folder)?;
        let mut builder = tempfile::Builder::new();
        let mut temp = builder.rand_bytes(16).permissions(fs::Permissions::from_mode(0o666)).tempfile_in(folder)?;
        temp.write_all(bytes)?;
        Ok(temp)
    }

    fn prepare_folder(&self, folder: &Path) -> io::Result<()> {
        self.require_in_place()?;
        if self.durable_folders.lock().contains(folder) && folder.is_dir() {
            return Ok(());
        }
        create_durable_dir(folder)?;
        self.durable_folders.lock().insert(folder.into());
        Ok(())
    }

    /// Deep storage that is unmounted or moved away must fail, not start again empty. Writes and listings ask before and
    /// after their work, since a mount may go or come back at any moment.
    fn require_in_place(&self) -> io::Result<()> {
        let Some((folder, inode)) = self.anchor.get() else {
            return if self.own { Ok(()) } else { fs::metadata(&self.root).map(drop).map_err(io::Error::other) };
        };
        let problem = match fs::metadata(folder) {
            Ok(found) if found.ino() == *inode => None,
            Ok(_) => Some("has been replaced; mount the original again, or restart this node if that was meant".into()),
            Err(error) => Some(format!("cannot be found ({error}); mount it again, or put it back")),
        };
        let problem =
            problem.map(|it: String| format!("nothing is written to this storage: {} {it}", folder.display()));
        self.anchor_problem.lock().clone_from(&problem);
        problem.map_or(Ok(()), |problem| Err(io::Error::other(problem)))
    }

    /// Removes the temporary files that are at least this old.
    fn sweep(&self, older_than: Duration) {
        for entry in fs::read_dir(self.root.join(TEMP_FOLDER)).into_iter().flatten().flatten() {
            let modified = entry.metadata().and_then(|metadata| metadata.modified());
            if modified.is_ok_and(|at| at.elapsed().unwrap_or_default() >= older_than) {
                // Another process may have swept it first.
                let _ = fs::remove_file(entry.path());
            }
        }
    }

    /// Whether a file is missing, as opposed to all of deep storage.
    fn is_absence(&self, error: &io::Error) -> bool {
        error.kind() == ErrorKind::NotFound && self.require_in_place().is_ok()
    }

    fn error(&self, verb: &str, path: &str, error: io::Error) -> StoreError {
        match (verb, error.kind()) {
            ("read", _) if self.is_absence(&error) => StoreError::NotFound(path.into()),
            ("write", ErrorKind::AlreadyExists) if self.root.join(path).is_file() => StoreError::Exists(path.into()),
            _ => StoreError::Failed(format!("cannot {verb} {}: {error}", self.root.join(path).display())),
        }
    }
}

/// Creates `dir` and syncs its parents, even if they exist: another process may have just made them.
fn create_durable_dir(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    for parent in dir.ancestors().skip(1) {
        match File::open(parent).and_then(|parent| parent.sync_all()) {
            // A parent that we may not read, or that cannot be synced, is not one that we made.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::PermissionDenied | ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem
                ) =>
            {
                break;
            }
            synced => synced?,
        }
    }
    Ok(())
}

/// Refuses a path that is absolute, or that could otherwise leave the store's root.
fn inside(path: &str) -> Result<String, StoreError> {
    if Path::new(path).components().all(|part| matches!(part, Component::Normal(_))) {
        Ok(path.into())
    } else {
        Err(StoreError::Failed(format!("the path {path} leaves the store")))
    }
}
