//! Counts the fields of records that no column takes.
//!
//! A field gets the number of its counter along with its [place](crate::selection::Place), which decoders cache. So to count one
//! is one addition, and its name is looked up only when the place is.

use hashbrown::HashMap;
use std::cell::{Cell, RefCell};

/// Fields get counters of their own as they come. A feed whose names are data would have no end of them.
pub const MAX_UNREAD_NAMES: usize = 20;
/// What the further fields are counted under.
pub const OTHER_UNREAD_NAMES: &str = "(others)";
const MAX_NAME_BYTES: usize = 100;
/// The counter of those. Counter 0 is that of values which are no fields, and is never read.
const OTHERS: u8 = 1;

pub(crate) struct UnreadFields {
    /// By the field's path.
    counters: RefCell<HashMap<Box<[u8]>, u8>>,
    path: RefCell<Vec<u8>>,
    counts: Box<[Cell<u64>; 256]>,
}

impl Default for UnreadFields {
    fn default() -> Self {
        Self { counters: RefCell::default(), path: RefCell::default(), counts: Box::new([const { Cell::new(0) }; 256]) }
    }
}

impl UnreadFields {
    /// The counter of the field `name` of the object at `parent`, which is empty or ends with a dot.
    pub fn counter_of(&self, parent: &str, name: &[u8]) -> u8 {
        let (mut counters, mut path) = (self.counters.borrow_mut(), self.path.borrow_mut());
        path.clear();
        path.extend_from_slice(parent.as_bytes());
        path.extend_from_slice(&name[..name.len().min(MAX_NAME_BYTES)]);
        match counters.get(&path[..]) {
            Some(counter) => *counter,
            None if counters.len() == MAX_UNREAD_NAMES => OTHERS,
            None => {
                let counter = OTHERS + 1 + counters.len() as u8;
                counters.insert(path[..].into(), counter);
                counter
            }
        }
    }

    #[inline(always)]
    pub fn count(&self, counter: u8) {
        self.counts[usize::from(counter)].update(|it| it + 1);
    }

    /// Each field's path, and how often it has come.
    pub fn counted(&self) -> Vec<(String, u64)> {
        let counters = self.counters.borrow();
        let named = counters.iter().map(|(path, counter)| (String::from_utf8_lossy(path).into_owned(), *counter));
        let mut named = Vec::from_iter(named.chain([(OTHER_UNREAD_NAMES.into(), OTHERS)]));
        named.sort();
        named.into_iter().map(|(path, it)| (path, self.counts[usize::from(it)].get())).filter(|it| it.1 > 0).collect()
    }
}
