//! The keys of a partial's groups.

use super::dictionary::{Dictionary, Pairs};
use crate::{
    codec::{Malformed, Reader, Writer},
    vector::Vector,
};
use baton_types::scan::Expr;

/// Each key column has a dictionary. The first two columns' ids are paired, that pair's id is paired with the third
/// column's, and so on. The last id in this chain numbers the group. So a string is kept, hashed and sent once, however
/// many groups it is in.
#[derive(Clone, Debug)]
pub(crate) struct Keys {
    pub columns: Vec<Dictionary>,
    /// The pairs that add each column but the first to the chain.
    pairs: Vec<Pairs>,
}

impl Keys {
    pub fn new(keys: &[Expr]) -> Self {
        let columns = keys.iter().map(|key| Dictionary::new(key.kind())).collect();
        Self { columns, pairs: keys.iter().skip(1).map(|_| Pairs::default()).collect() }
    }

    /// The number of groups.
    pub fn len(&self) -> usize {
        self.combinations(self.columns.len())
    }

    /// How many ids the first `columns` have been combined into.
    fn combinations(&self, columns: usize) -> usize {
        match columns {
            0 => 1,
            1 => self.columns[0].len(),
            _ => self.pairs[columns - 2].as_slice().len(),
        }
    }

    fn counts(&self, column: usize) -> [usize; 2] {
        [self.combinations(column), self.columns[column].len()]
    }

    /// Turns `combined`, the ids of all columns before `column`, into those that include it.
    pub fn combine(&mut self, column: usize, combined: &mut [u32], ids: &[u32]) {
        let counts = self.counts(column);
        self.pairs[column - 1].intern(combined, ids, counts);
    }

    /// Adds the groups of `other`, and returns the number that each of them has here.
    pub fn merge(&mut self, other: &Self) -> Vec<u32> {
        let (mut combined, mut ids) = (vec![0], Vec::new());
        for (column, theirs) in other.columns.iter().enumerate() {
            self.columns[column].intern(theirs.values(), if column == 0 { &mut combined } else { &mut ids });
            if column > 0 {
                let counts = self.counts(column);
                combined = self.pairs[column - 1].merge(&other.pairs[column - 1], &combined, &ids, counts);
            }
        }
        combined
    }

    /// The id that a group has in one column's dictionary.
    pub fn id(&self, column: usize, group: u32) -> u32 {
        let combined = self.pairs[column..].iter().rev().fold(group, |id, pairs| pairs.as_slice()[id as usize][0]);
        if column == 0 { combined } else { self.pairs[column - 1].as_slice()[combined as usize][1] }
    }

    /// For each column, the id that each group has in its dictionary.
    pub fn ids(&self) -> Vec<Vec<u32>> {
        let mut combined: Vec<u32> = (0..self.len() as u32).collect();
        let mut ids = Vec::with_capacity(self.columns.len());
        for pairs in self.pairs.iter().rev().map(Pairs::as_slice) {
            ids.push(combined.iter().map(|&id| pairs[id as usize][1]).collect());
            combined.iter_mut().for_each(|id| *id = pairs[*id as usize][0]);
        }
        ids.push(combined);
        ids.reverse();
        ids
    }

    /// The bytes of the strings that some groups have in a column of the result, if that is a key.
    pub fn text_bytes(&self, column: usize, groups: impl Iterator<Item = u32>) -> usize {
        let Some(values) = self.columns.get(column).map(Dictionary::values).filter(|it| it.is_text) else { return 0 };
        groups.map(|group| values.text(self.id(column, group) as usize).len()).sum()
    }

    pub fn heap_bytes(&self) -> usize {
        self.columns.iter().map(Dictionary::heap_bytes).chain(self.pairs.iter().map(Pairs::heap_bytes)).sum()
    }

    /// The part of [`Self::heap_bytes`] that only serves to find keys.
    pub fn index_bytes(&self) -> usize {
        self.columns.iter().map(Dictionary::index_bytes).chain(self.pairs.iter().map(Pairs::index_bytes)).sum()
    }

    pub fn lean(&self) -> Self {
        let columns = self.columns.iter().map(|column| Dictionary::of(column.values().clone())).collect();
        Self { columns, pairs: self.pairs.iter().map(Pairs::lean).collect() }
    }

    pub fn write(&self, to: &mut Writer) {
        self.columns.iter().for_each(|column| column.values().write(to));
        self.pairs.iter().for_each(|pairs| pairs.write(to));
    }

    pub fn read(keys: &[Expr], from: &mut Reader) -> Result<Self, Malformed> {
        let columns = keys.iter().map(|key| Vector::read(key.kind(), from).map(Dictionary::of));
        let mut read = Self { columns: columns.collect::<Result<_, _>>()?, pairs: Vec::new() };
        for column in 1..keys.len() {
            read.pairs.push(Pairs::read(read.counts(column), from)?);
        }
        Ok(read)
    }
}
