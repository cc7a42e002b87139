//! The distinct values of a coded column, numbered from 1 as they arrive.

use hashbrown::HashTable;
use std::hash::{BuildHasher, Hasher};

#[derive(Clone)]
pub struct Words {
    bytes: Vec<u8>,
    /// Where each code's value ends, from code 0.
    ends: Vec<usize>,
    codes: HashTable<u32>,
    hasher: foldhash::fast::RandomState,
}

impl Default for Words {
    fn default() -> Self {
        Self { bytes: Vec::new(), ends: vec![0], codes: HashTable::new(), hasher: Default::default() }
    }
}

impl Words {
    pub fn len(&self) -> usize {
        self.ends.len() - 1
    }

    pub fn memory(&self) -> usize {
        self.bytes.len() + self.len() * 16
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.truncate(1);
        self.codes.clear();
    }

    #[inline]
    pub fn get(&self, code: u32) -> &[u8] {
        &self.bytes[self.ends[code as usize - 1]..self.ends[code as usize]]
    }

    #[inline]
    pub fn intern(&mut self, value: &[u8]) -> u32 {
        let hash = |value: &[u8]| {
            let mut hasher = self.hasher.build_hasher();
            hasher.write(value);
            hasher.finish()
        };
        let wanted = hash(value);
        if let Some(&code) = self.codes.find(wanted, |&code| self.get(code) == value) {
            return code;
        }
        self.bytes.extend_from_slice(value);
        self.ends.push(self.bytes.len());
        let code = self.ends.len() as u32 - 1;
        let rehash = |&code: &u32| hash(&self.bytes[self.ends[code as usize - 1]..self.ends[code as usize]]);
        self.codes.insert_unique(wanted, code, rehash);
        code
    }

    /// The codes, in the order of their values.
    pub fn sorted(&self) -> Vec<u32> {
        let mut codes: Vec<u32> = (1..=self.len() as u32).collect();
        codes.sort_by_key(|&code| self.get(code));
        codes
    }
}
