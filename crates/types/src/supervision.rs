//! A query's memory and cancellation, as the code that runs it sees them. The allocator counts what each thread holds,
//! and functions, accumulators and operators call [`check`].

use crate::QueryError;
use std::{
    cell::{Cell, RefCell},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicIsize, Ordering::Relaxed},
    },
};

pub struct Supervision {
    pub cancelled: AtomicBool,
    bytes: AtomicIsize,
    limit: isize,
}

thread_local! {
    /// What this thread has allocated, less what it has freed, since it last told a query.
    static ALLOCATED: Cell<isize> = const { Cell::new(0) };
    static CURRENT: RefCell<Option<Arc<Supervision>>> = const { RefCell::new(None) };
}

/// For the allocator. It can only count: it may not unwind, and a failed allocation aborts the process.
#[inline]
pub fn count(change: isize) {
    ALLOCATED.set(ALLOCATED.get().wrapping_add(change));
}

impl Supervision {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { cancelled: AtomicBool::new(false), bytes: AtomicIsize::new(0), limit: limit as isize })
    }

    /// Charges what `work` allocates on this thread to this query.
    pub fn enter<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> T {
        ALLOCATED.set(0);
        CURRENT.set(Some(self.clone()));
        let result = work();
        self.bytes.fetch_add(ALLOCATED.take(), Relaxed);
        CURRENT.set(None);
        result
    }
}

pub fn check() -> Result<(), QueryError> {
    CURRENT.with_borrow(|query| match query {
        Some(query) if query.cancelled.load(Relaxed) => Err(QueryError::Cancelled),
        Some(query) if query.bytes.load(Relaxed) + ALLOCATED.get() > query.limit => {
            Err(QueryError::TooLarge("the query needs more memory than one query may have".into()))
        }
        _ => Ok(()),
    })
}
