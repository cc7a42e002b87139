//! Keeps the pages of a result on the broker's disk until all have come. None has been sent by then, so a lost server's rows can
//! be made again, even if they come out in another order.

use baton_scan::partitioned::free_bytes;
use baton_types::QueryError;
use std::{collections::VecDeque, fs::File, io, os::unix::fs::FileExt, path::PathBuf, sync::Arc};
use xxhash_rust::xxh3::xxh3_64;

pub struct Spool {
    /// It has no name, so the rows go with their query.
    file: Arc<File>,
    /// The length and the checksum of each page that has not been taken.
    pages: VecDeque<(usize, u64)>,
    /// Where the first of those starts, and the last ends.
    start: u64,
    end: u64,
}

async fn on_disk<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

impl Spool {
    pub async fn new(folder: PathBuf) -> io::Result<Self> {
        let file = on_disk(|| tempfile::tempfile_in(folder)).await?.into();
        Ok(Self { file, pages: VecDeque::new(), start: 0, end: 0 })
    }

    /// Fails rather than take more of the disk than it leaves.
    pub async fn push(&mut self, page: impl AsRef<[u8]> + Send + 'static) -> io::Result<()> {
        let (file, at, length) = (self.file.clone(), self.end, page.as_ref().len());
        let write = move || {
            if free_bytes(&file)? < at + length as u64 {
                return Err(io::ErrorKind::StorageFull.into());
            }
            file.write_all_at(page.as_ref(), at).map(|()| xxh3_64(page.as_ref()))
        };
        self.pages.push_back((length, on_disk(write).await?));
        self.end += length as u64;
        Ok(())
    }

    /// Takes the oldest page.
    pub async fn pop(&mut self) -> Result<Option<Vec<u8>>, QueryError> {
        let Some((length, checksum)) = self.pages.pop_front() else { return Ok(None) };
        let (file, at) = (self.file.clone(), self.start);
        self.start += length as u64;
        let read = move || {
            let mut page = vec![0; length];
            file.read_exact_at(&mut page, at)?;
            if xxh3_64(&page) == checksum { Ok(Some(page)) } else { Err(io::ErrorKind::InvalidData.into()) }
        };
        let lost = |error| {
            QueryError::Unavailable(format!("the broker's disk has lost rows of the result ({error}); try again"))
        };
        on_disk(read).await.map_err(lost)
    }

    pub fn clear(&mut self) {
        (self.pages, self.start, self.end) = Default::default();
    }
}
