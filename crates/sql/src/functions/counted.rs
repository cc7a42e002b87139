//! The values of one group with their counts of rows, for exact percentiles and `MODE`. Given a disk, it keeps most of them there.

use baton_types::Value;
use datafusion::{
    common::internal_datafusion_err,
    error::Result,
    execution::{DiskManager, SpillFile, SpillWriter},
};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    fmt,
    fs::File,
    hash::{Hash, Hasher},
    ops::{ControlFlow, Range},
    os::unix::fs::FileExt,
    sync::Arc,
};

/// A merge holds one block of each run.
const BLOCKS_PER_RUN: usize = 512;

/// Where a group's values go once they take `run_bytes`. It changes no result, so all are equal.
#[derive(Clone, Debug)]
pub struct Disk {
    pub files: Arc<DiskManager>,
    pub run_bytes: usize,
}

impl PartialEq for Disk {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Disk {}

impl Hash for Disk {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

pub trait Countable: Ord + Clone + Serialize + DeserializeOwned {
    fn heap_bytes(&self) -> usize {
        0
    }
}

impl Countable for i64 {}

impl Countable for Value {
    fn heap_bytes(&self) -> usize {
        self.text_bytes()
    }
}

/// A value may be there several times, each with a part of its count.
pub struct Counted<T> {
    held: Vec<(T, i64)>,
    heap_bytes: usize,
    most_heap_bytes: usize,
    rows: i64,
    disk: Option<Disk>,
    spilled: Option<Box<Spilled>>,
}

/// A file of sorted runs.
struct Spilled {
    reader: File,
    writer: parking_lot::Mutex<Box<dyn SpillWriter>>,
    /// The file is deleted when this is dropped.
    _file: Arc<dyn SpillFile>,
    /// The bytes of each block of each run.
    runs: Vec<Vec<Range<u64>>>,
}

impl Spilled {
    fn new(disk: &Disk) -> Result<Self> {
        let file = disk.files.create_tmp_file("the values of a group")?;
        let reader = File::open(file.path().ok_or_else(|| internal_datafusion_err!("a spilled file has no path"))?)?;
        Ok(Self { reader, writer: file.open_writer()?.into(), _file: file, runs: Vec::new() })
    }

    fn add_run<T: Countable>(&mut self, values: &mut [(T, i64)]) -> Result<()> {
        values.sort_unstable();
        let (mut end, mut blocks) = (self.runs.iter().flatten().next_back().map_or(0, |last| last.end), Vec::new());
        for block in values.chunks(values.len() / BLOCKS_PER_RUN + 1) {
            let bytes = postcard::to_stdvec(block).expect("it has only plain data");
            self.writer.get_mut().write_all(&bytes)?;
            blocks.push(end..end + bytes.len() as u64);
            end += bytes.len() as u64;
        }
        self.runs.push(blocks);
        Ok(())
    }

    fn read<T: Countable>(&self, block: &Range<u64>) -> Result<Vec<(T, i64)>> {
        let mut bytes = vec![0; (block.end - block.start) as usize];
        self.reader.read_exact_at(&mut bytes, block.start)?;
        postcard::from_bytes(&bytes).map_err(|it| internal_datafusion_err!("spilled values are damaged: {it}"))
    }

    fn merge<T: Countable>(&self, mut visit: impl FnMut(&T, i64) -> ControlFlow<()>) -> Result<()> {
        let mut runs: Vec<_> = self.runs.iter().map(|blocks| (blocks.iter(), Vec::new().into_iter())).collect();
        let mut next = |run: usize| -> Result<Option<(T, i64)>> {
            let (blocks, values) = &mut runs[run];
            if values.as_slice().is_empty()
                && let Some(block) = blocks.next()
            {
                *values = self.read(block)?.into_iter();
            }
            Ok(values.next())
        };
        let mut heads = BinaryHeap::new();
        for run in 0..self.runs.len() {
            heads.extend(next(run)?.map(|first| Reverse((first, run))));
        }
        while let Some(mut least) = heads.peek_mut() {
            let ((value, count), run) = &least.0;
            if visit(value, *count).is_break() {
                break;
            }
            match next(*run)? {
                Some(later) => least.0.0 = later,
                None => drop(PeekMut::pop(least)),
            }
        }
        Ok(())
    }
}

impl<T: Countable> Counted<T> {
    pub fn new(disk: Option<Disk>) -> Self {
        Self { held: Vec::new(), heap_bytes: 0, most_heap_bytes: 0, rows: 0, disk, spilled: None }
    }

    pub fn rows(&self) -> i64 {
        self.rows
    }

    /// It never falls, since DataFusion would count each later rise on top of the earlier ones.
    pub fn heap_bytes(&self) -> usize {
        self.held.capacity() * size_of::<(T, i64)>() + self.most_heap_bytes
    }

    pub fn push(&mut self, value: T, count: i64) -> Result<()> {
        self.heap_bytes += value.heap_bytes();
        self.most_heap_bytes = self.most_heap_bytes.max(self.heap_bytes);
        self.rows += count;
        self.held.push((value, count));
        match &self.disk {
            Some(disk) if size_of_val(&self.held[..]) + self.heap_bytes >= disk.run_bytes => {
                if self.spilled.is_none() {
                    self.spilled = Some(Spilled::new(disk)?.into());
                }
                self.spill()
            }
            _ => Ok(()),
        }
    }

    /// Moves the held values to the file, if there is one.
    fn spill(&mut self) -> Result<()> {
        let Some(spilled) = &mut self.spilled else { return Ok(()) };
        self.heap_bytes = 0;
        spilled.add_run(&mut self.held).map(|()| self.held.clear())
    }

    /// Visits the values from the least on.
    pub fn in_order(&mut self, mut visit: impl FnMut(&T, i64) -> ControlFlow<()>) -> Result<()> {
        self.spill()?;
        self.held.sort_unstable();
        _ = self.held.iter().try_for_each(|(value, count)| visit(value, *count));
        self.spilled.as_ref().map_or(Ok(()), |it| it.merge(visit))
    }

    /// All values, and their counts.
    pub fn lists(&self) -> Result<(Vec<T>, Vec<i64>)> {
        let mut lists: (Vec<_>, Vec<_>) = self.held.iter().cloned().unzip();
        if let Some(spilled) = &self.spilled {
            spilled.runs.iter().flatten().try_for_each(|block| spilled.read::<T>(block).map(|it| lists.extend(it)))?;
        }
        Ok(lists)
    }

    /// The value of the row that `rank` rows precede in order, which must exist.
    pub fn at_rank(&mut self, mut rank: i64) -> Result<T> {
        if self.spilled.is_none() {
            return Ok(select(&mut self.held, rank).clone());
        }
        let mut found = None;
        self.in_order(|value, count| {
            rank -= count;
            found = (rank < 0).then(|| value.clone());
            if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        found.ok_or_else(|| internal_datafusion_err!("spilled values are missing"))
    }
}

/// It takes linear time.
fn select<T: Ord>(mut values: &mut [(T, i64)], mut rank: i64) -> &T {
    loop {
        let (below, &mut (ref middle, count), above) = values.select_nth_unstable(values.len() / 2);
        let before: i64 = below.iter().map(|it| it.1).sum();
        if rank < before {
            values = below;
        } else if rank >= before + count {
            (values, rank) = (above, rank - before - count);
        } else {
            return middle;
        }
    }
}

impl<T> fmt::Debug for Counted<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} rows", self.rows)
    }
}
