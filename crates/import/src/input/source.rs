//! Where a file's bytes are: on this machine, in a bucket, or in a request.

use super::read_ahead::{self, ReadAhead};
use baton_storage::{ForeignObject, ObjectVersion};
use bytes::Bytes;
use parquet::file::reader::{ChunkReader, Length};
use std::{
    fs::{File, Metadata},
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::{Arc, OnceLock},
};
use tokio::runtime::Handle;

/// A reader fetches little at first, since many want only a header, and then four times as much each time.
const FIRST_BLOCK_BYTES: u64 = 16 << 10;
/// The largest read from a bucket. It is large enough that the wait for the reply is small beside the transfer.
const LARGEST_REMOTE_BLOCK_BYTES: u64 = 8 << 20;
/// The largest local read. It is small enough to stay in a core's cache while it is parsed.
const LARGEST_LOCAL_BLOCK_BYTES: u64 = 1 << 20;

/// The bytes of one input file. Reading blocks the thread, so it must not be done on a thread of the async runtime.
#[derive(Clone)]
pub struct Source {
    place: Place,
    bytes: u64,
    /// Some of the bytes, which are already here, and where they start.
    held: (u64, Bytes),
    read_ahead: Option<Arc<ReadAhead>>,
    /// Why a read has failed, if one has.
    failure: Arc<OnceLock<String>>,
}

#[derive(Clone)]
enum Place {
    /// It is opened for each read, since a load may have more files than a process can keep open.
    File(PathBuf, FileVersion),
    Bucket(ForeignObject, Handle),
    Memory,
}

/// What changes when a local file is replaced or written to.
#[derive(Clone, PartialEq)]
struct FileVersion {
    device_and_inode: (u64, u64),
    bytes: u64,
    /// The times of the last change of its content, which a writer can set, and of its inode, which it cannot.
    changed: [(i64, i64); 2],
}

impl FileVersion {
    fn of(it: &Metadata) -> Self {
        let changed = [(it.mtime(), it.mtime_nsec()), (it.ctime(), it.ctime_nsec())];
        Self { device_and_inode: (it.dev(), it.ino()), bytes: it.len(), changed }
    }
}

impl Source {
    pub fn file(path: PathBuf, about: &Metadata) -> Self {
        Self {
            place: Place::File(path, FileVersion::of(about)),
            bytes: about.len(),
            failure: Arc::default(),
            held: Default::default(),
            read_ahead: None,
        }
    }

    pub fn object(object: ForeignObject, runtime: Handle) -> Self {
        Self {
            bytes: object.version.bytes,
            failure: Arc::default(),
            place: Place::Bucket(object, runtime),
            held: Default::default(),
            read_ahead: None,
        }
    }

    pub fn memory(bytes: Bytes) -> Self {
        Self {
            place: Place::Memory,
            bytes: bytes.len() as u64,
            held: (0, bytes),
            read_ahead: None,
            failure: Arc::default(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Fails if any read has. Code that guesses from a file's start passes over damage, which shows again when the rows are
    /// read. A failed read does not show again, and would leave the guess wrong.
    pub fn check_reads(&self) -> io::Result<()> {
        self.failure.get().map_or(Ok(()), |why| Err(io::Error::other(why.clone())))
    }

    /// Which version of which object it is, if it is in a bucket.
    pub fn object_version(&self) -> Option<&ObjectVersion> {
        if let Place::Bucket(object, _) = &self.place { Some(&object.version) } else { None }
    }

    /// What a table tells this version of the file from others by.
    pub fn tag(&self) -> String {
        self.object_version().and_then(|it| it.bare_etag()).map_or_else(|| self.bytes().to_string(), String::from)
    }

    /// Prepares a range that is about to be read in many small reads, by so many `columns` side by side. A bucket is asked for
    /// a short range at once, and for a long one in a block for each column.
    pub fn prefetch(&self, range: Range<u64>, columns: usize) -> io::Result<Self> {
        match self.place {
            Place::Bucket(..) if range.end.saturating_sub(range.start) > read_ahead::TOTAL_BYTES => {
                Ok(Self { read_ahead: Some(Arc::new(ReadAhead::new(range.end, columns))), ..self.clone() })
            }
            Place::Bucket(..) => Ok(Self { held: (range.start, self.read(range)?), ..self.clone() }),
            _ => Ok(self.clone()),
        }
    }

    pub fn reader(&self, from: u64) -> SourceReader {
        SourceReader { source: self.clone(), position: from, block: Bytes::new(), block_bytes: FIRST_BLOCK_BYTES }
    }

    /// The held bytes from `start` on, unless that is outside them.
    fn held_from(&self, start: u64) -> Option<Bytes> {
        let (held_start, held) = &self.held;
        start.checked_sub(*held_start).filter(|skip| *skip < held.len() as u64).map(|skip| held.slice(skip as usize..))
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let length = range.end.saturating_sub(range.start) as usize;
        let past_the_end = || io::Error::new(io::ErrorKind::UnexpectedEof, "the file ends too soon");
        match (self.held_from(range.start), &self.place) {
            _ if range.end > self.bytes => Err(past_the_end()),
            _ if length == 0 => Ok(Bytes::new()),
            (Some(held), _) if held.len() >= length => Ok(held.slice(..length)),
            (_, Place::Memory) => Err(past_the_end()),
            (_, Place::Bucket(object, runtime)) => {
                let fetch = |range| runtime.block_on(object.read(range)).map_err(io::Error::other);
                match &self.read_ahead {
                    Some(read_ahead) => read_ahead.read(range, fetch),
                    None => fetch(range),
                }
            }
            (_, Place::File(path, version)) => {
                let (mut file, mut bytes) = (File::open(path)?, Vec::with_capacity(length));
                file.seek(SeekFrom::Start(range.start))?;
                let read = (&file).take(length as u64).read_to_end(&mut bytes)?;
                if FileVersion::of(&file.metadata()?) != *version {
                    return Err(io::Error::other("it was changed while it was read; try again once it is complete"));
                }
                if read < length { Err(past_the_end()) } else { Ok(bytes.into()) }
            }
        }
    }
}

impl Length for Source {
    fn len(&self) -> u64 {
        self.bytes
    }
}

impl ChunkReader for Source {
    type T = SourceReader;

    fn get_read(&self, start: u64) -> parquet::errors::Result<SourceReader> {
        Ok(self.reader(start))
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        let read = self.read(start..start.saturating_add(length as u64));
        Ok(read.inspect_err(|error| _ = self.failure.set(error.to_string()))?)
    }
}

pub struct SourceReader {
    source: Source,
    position: u64,
    /// What has been fetched from `position` on.
    block: Bytes,
    block_bytes: u64,
}

impl Read for SourceReader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let Self { source, position, block, block_bytes } = self;
        if block.is_empty() && *position < source.bytes {
            let next = *position..source.bytes.min(*position + *block_bytes);
            let read = source.held_from(*position).map_or_else(|| source.read(next), Ok);
            *block = read.inspect_err(|error| _ = source.failure.set(error.to_string()))?;
            let is_remote = matches!(source.place, Place::Bucket(..));
            let largest = if is_remote { LARGEST_REMOTE_BLOCK_BYTES } else { LARGEST_LOCAL_BLOCK_BYTES };
            *block_bytes = largest.min(*block_bytes * 4);
        }
        let given = block.split_to(into.len().min(block.len()));
        into[..given.len()].copy_from_slice(&given);
        *position += given.len() as u64;
        Ok(given.len())
    }
}

impl Seek for SourceReader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::Current(by) => self.position.checked_add_signed(by),
            SeekFrom::End(by) => self.source.bytes.checked_add_signed(by),
        };
        let position = position.ok_or(io::ErrorKind::InvalidInput)?;
        if position != self.position {
            *self = self.source.reader(position);
        }
        Ok(position)
    }
}
