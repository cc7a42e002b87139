//! Partial results: the result of a scan over some of its rows, in a form that can still be merged with others.
//!
//! A group-by's partial has the groups' `keys`, and a `state` for each aggregate. Finishing it computes the aggregates'
//! values, and applies `ORDER BY` and `LIMIT` (`top`).

pub(crate) mod ceilings;
pub(crate) mod cells;
pub(crate) mod dictionary;
mod first_rows;
pub(crate) mod funnels;
pub(crate) mod keys;
mod rowwise;
pub(crate) mod shared_scan;
pub(crate) mod state;
pub(crate) mod top;
pub(crate) mod totals;

use crate::{
    codec::{Malformed, Reader, Writer},
    partitioned::Runs,
    vector::Vector,
};
use arrow_array::{RecordBatch, RecordBatchOptions};
use baton_types::{
    QueryError,
    scan::{Aggregate, Expr, Output, Scan, Top},
};
use bytes::Bytes;
use ceilings::Ceilings;
use keys::Keys;
use state::AggregateState;
use std::sync::Arc;
use totals::Counts;

/// A callback that is asked before a result takes so many bytes more, and that may refuse. A partial keeps each string
/// once, but its result repeats the string for every group that has it, and so can be far larger.
pub type Reserve<'a> = &'a dyn Fn(usize) -> Result<(), QueryError>;

/// The unfinished groups or rows of a scan.
///
/// Every method must be given the scan that the partial was made for. If the partial has groups, that scan's `top` may
/// differ.
#[derive(Clone, Debug)]
pub struct Partial(pub(crate) Body);

#[derive(Clone, Debug)]
pub(crate) enum Body {
    Groups(Groups),
    Rows(Rows),
    /// The groups of a scan that is partitioned. They can only be merged, and then given to [`crate::Pool::reduce`].
    Runs(Runs),
}

/// The groups of a group-by, with each group's count of rows and the state of each aggregate.
///
/// Invariant: every state has grown to the number of groups. Unless there are `ceilings`, every selected row is in a
/// group.
#[derive(Clone, Debug)]
pub(crate) struct Groups {
    pub keys: Keys,
    pub rows: Counts,
    pub states: Vec<AggregateState>,
    pub ceilings: Option<Ceilings>,
}

/// The rows of a scan that does not aggregate. If the scan has a limit, rows that cannot be among the first are dropped
/// from time to time.
#[derive(Clone, Debug)]
pub(crate) struct Rows {
    pub columns: Vec<Vector>,
    /// The number of rows. It is a field of its own, because there may be no columns.
    pub len: usize,
}

impl Partial {
    /// The partial of no rows.
    pub fn empty(scan: &Scan) -> Self {
        Self(match &scan.output {
            Output::Groups { keys, aggregates } => Body::Groups(Groups::new(keys, aggregates)),
            Output::Rows(values) => {
                Body::Rows(Rows { columns: values.iter().map(|it| Vector::new(it.kind())).collect(), len: 0 })
            }
        })
    }

    /// The number of groups or rows. A group-by without keys always has one group.
    pub fn len(&self) -> usize {
        match &self.0 {
            Body::Groups(groups) => groups.keys.len(),
            Body::Rows(rows) => rows.len,
            Body::Runs(runs) => runs.len(),
        }
    }

    /// How many of the table's rows it stands for. Counting them takes time for each group.
    pub fn rows(&self) -> u64 {
        let Body::Groups(groups) = &self.0 else { return self.len() as u64 };
        (0..self.len() as u32).map(|group| groups.rows.get(group) as u64).sum()
    }

    /// Whether no row went into the partial, so that merging it changes nothing.
    pub fn is_empty(&self) -> bool {
        match &self.0 {
            Body::Groups(groups) => groups.is_empty(),
            Body::Rows(rows) => rows.len == 0,
            Body::Runs(runs) => runs.is_empty(),
        }
    }

    /// The partial's memory. Computing it takes constant time for each column.
    pub fn heap_bytes(&self) -> usize {
        match &self.0 {
            Body::Groups(groups) => groups.heap_bytes(),
            Body::Rows(rows) => rows.columns.iter().map(Vector::heap_bytes).sum(),
            // Runs count in their own storage.
            Body::Runs(_) => 0,
        }
    }

    /// An upper bound on the partial's memory after [`Self::encode`] and [`Self::decode`], which leave out its hash
    /// indexes.
    pub fn decoded_bytes(&self) -> usize {
        match &self.0 {
            Body::Groups(groups) => self.heap_bytes() - groups.keys.index_bytes(),
            Body::Rows(_) | Body::Runs(_) => self.heap_bytes(),
        }
    }

    /// Merges `other` into this partial, in time proportional to the size of `other`. The first merge into a decoded
    /// partial also builds the hash indexes of its keys.
    pub fn merge(&mut self, scan: &Scan, other: &Self) {
        match (&mut self.0, &other.0) {
            _ if other.is_empty() => {}
            (Body::Groups(mine), Body::Groups(theirs)) => mine.merge(theirs),
            (Body::Rows(mine), Body::Rows(theirs)) => _ = mine.append(scan, &theirs.columns, theirs.len),
            (Body::Runs(mine), Body::Runs(theirs)) => mine.append(theirs),
            _ => panic!("merged the partials of two different scans"),
        }
    }

    /// Like [`Self::merge`], but merges the smaller into the larger.
    pub fn absorb(&mut self, scan: &Scan, mut other: Self) {
        if self.is_empty() || other.len() > self.len() {
            std::mem::swap(self, &mut other);
        }
        self.merge(scan, &other);
    }

    /// Takes out the rows of `other`, all of which must have gone into this partial.
    ///
    /// Returns `None` if the result might not be exact: if a group would become empty, if a group's least or greatest
    /// value might change, or if the scan is not [subtractable](Scan::is_subtractable).
    pub fn subtract(self, other: &Self) -> Option<Self> {
        if other.is_empty() {
            return Some(self);
        }
        let (Body::Groups(mine), Body::Groups(theirs)) = (self.0, &other.0) else { return None };
        mine.subtract(theirs).map(|groups| Self(Body::Groups(groups)))
    }

    /// If its rows take more than `bytes`, gives up their spare capacity, so that it cannot decide whether they are refused.
    pub(crate) fn shrink_beyond(&mut self, bytes: usize) {
        if let (true, Body::Rows(rows)) = (self.heap_bytes() > bytes, &mut self.0) {
            for column in &mut rows.columns {
                column.words.shrink_to_fit();
                column.bytes.shrink_to_fit();
                column.nulls.shrink_to_fit();
            }
        }
    }

    /// A copy without hash indexes or spare capacity. The next merge builds the indexes again.
    pub fn lean(&self) -> Self {
        let Body::Groups(Groups { keys, rows, states, ceilings }) = &self.0 else { return self.clone() };
        let rows = rows.clone();
        let states = states.clone();
        let ceilings = ceilings.clone();
        Self(Body::Groups(Groups { keys: keys.lean(), rows, states, ceilings }))
    }

    /// Encodes the partial, with a checksum at the end. The bytes are for sending to other nodes, and not for storing.
    pub fn encode(&self) -> Bytes {
        let mut to = Writer(Vec::with_capacity(256 + self.len() * 16));
        match &self.0 {
            Body::Groups(groups) => {
                groups.keys.write(&mut to);
                groups.rows.write(&mut to);
                groups.states.iter().for_each(|state| state.write(&mut to));
                Ceilings::write(&groups.ceilings, &mut to);
            }
            Body::Rows(rows) => {
                to.number(rows.len as u64);
                rows.columns.iter().for_each(|column| column.write(&mut to));
            }
            Body::Runs(_) => unreachable!("runs stay on their node"),
        }
        to.checksum_from(0);
        to.0.into()
    }

    /// Decodes what [`Self::encode`] wrote for the same scan.
    pub fn decode(scan: &Scan, bytes: Bytes) -> Result<Self, Malformed> {
        let mut from = Reader::checked(&bytes)?;
        let body = match &scan.output {
            Output::Groups { keys, aggregates } => {
                let keys = Keys::read(keys, &mut from)?;
                let groups = keys.len();
                Body::Groups(Groups::read_totals(keys, groups, aggregates, &mut from)?)
            }
            Output::Rows(values) => {
                let len = from.number()? as usize;
                let columns = values.iter().map(|it| Vector::read(it.kind(), &mut from));
                let columns: Vec<_> = columns.collect::<Result<_, _>>()?;
                Malformed::unless(columns.iter().all(|column| column.len() == len))?;
                Body::Rows(Rows { columns, len })
            }
        };
        from.end().map(|()| Self(body))
    }

    /// Takes the runs of a scan that was partitioned. Such a scan may give an ordinary partial if it found no rows, and
    /// then there are no runs.
    pub fn into_runs(self) -> Runs {
        match self.0 {
            Body::Runs(runs) => runs,
            _ if self.is_empty() => Runs::default(),
            _ => panic!("the scan was not partitioned"),
        }
    }

    pub(crate) fn ceilings(&self) -> Option<&Ceilings> {
        if let Body::Groups(groups) = &self.0 { groups.ceilings.as_ref() } else { None }
    }

    /// The scan's result, with the columns of [`Scan::schema`], however large it is.
    pub fn finish(&self, scan: &Scan) -> Result<RecordBatch, QueryError> {
        self.finish_within(scan, &|_| Ok(()))
    }

    /// The scan's result, with its memory taken from `reserve`. After a trial or a sieve, use
    /// [`crate::sieve::conclude`] instead.
    pub fn finish_within(&self, scan: &Scan, reserve: Reserve) -> Result<RecordBatch, QueryError> {
        match self.ceilings() {
            Some(_) => Err(QueryError::Internal("a partial lacks some of its groups".into())),
            None => self.finish_groups(scan, reserve),
        }
    }

    /// Finishes the groups or rows that the partial has, even if a sieve has left some out.
    pub(crate) fn finish_groups(&self, scan: &Scan, reserve: Reserve) -> Result<RecordBatch, QueryError> {
        let mut columns = match (&self.0, &scan.output) {
            (Body::Groups(groups), Output::Groups { aggregates, .. }) => groups.finish(scan, aggregates, reserve)?,
            (Body::Rows(rows), Output::Rows(_)) => rows.columns.clone(),
            _ => panic!("finished with another scan"),
        };
        let is_ordered = scan.top.as_ref().is_some_and(|top| !top.order.is_empty());
        if scan.filter.as_restricted().is_some() && !is_ordered {
            // They come in the order in which they were met, and so tell of files and summaries that all rows share.
            match &scan.output {
                Output::Groups { keys, .. } => top::order_by_keys_alone(keys.len(), &mut columns),
                Output::Rows(_) => {
                    top::apply(&Top { order: Vec::from_iter(scan.order_by_values()), limit: None }, &mut columns)
                }
            }
        }
        let mut len = self.len();
        if let Some(top) = &scan.top {
            top::apply(top, &mut columns);
            len = len.min(top::limit(top));
        }
        let arrays = columns.into_iter().zip(scan.kinds()).map(|(column, kind)| column.into_arrow(kind));
        let options = RecordBatchOptions::new().with_row_count(Some(len));
        RecordBatch::try_new_with_options(Arc::new(scan.schema()), arrays.collect::<Result<_, _>>()?, &options)
            .map_err(|error| QueryError::Internal(error.to_string()))
    }
}

impl Groups {
    pub fn new(keys: &[Expr], aggregates: &[Aggregate]) -> Self {
        let states = AggregateState::for_all(aggregates);
        let mut groups = Self { keys: Keys::new(keys), rows: Counts::default(), states, ceilings: None };
        groups.grow();
        groups
    }

    pub fn heap_bytes(&self) -> usize {
        let ceilings = self.ceilings.as_ref().map_or(0, |it| size_of_val(&it.totals[..]));
        let states: usize = self.states.iter().map(AggregateState::heap_bytes).sum();
        self.keys.heap_bytes() + self.rows.heap_bytes() + ceilings + states
    }

    /// Restores the invariant after keys were added. Returns the number of groups.
    pub fn grow(&mut self) -> usize {
        let groups = self.keys.len();
        self.states.iter_mut().for_each(|state| state.grow(groups));
        groups
    }

    /// The state for the aggregate at `position`. Several aggregates may share one.
    pub fn state(&self, position: usize) -> &AggregateState {
        &self.states[self.states[position].owner().unwrap_or(position)]
    }

    /// The number of values in all the sets that `COUNT(DISTINCT)` keeps.
    pub fn set_members(&self) -> usize {
        self.states.iter().map(AggregateState::set_members).sum()
    }

    /// What [`Partial::encode`] writes between the keys and the checksum, for a partial of only these groups.
    pub fn write_totals(&self, groups: &[u32], to: &mut Writer) {
        self.rows.write_groups(groups, to);
        self.states.iter().for_each(|state| state.write_groups(groups, to));
        Ceilings::write(&None, to);
    }

    /// Reads what [`Self::write_totals`] wrote for so many `groups`.
    pub fn read_totals(
        keys: Keys,
        groups: usize,
        aggregates: &[Aggregate],
        from: &mut Reader,
    ) -> Result<Self, Malformed> {
        let rows = Counts::read(groups, from)?;
        let states = AggregateState::for_all(aggregates).into_iter().zip(aggregates);
        let states = states.map(|(empty, it)| empty.read(&it.function, groups, from)).collect::<Result<_, _>>()?;
        Ok(Self { keys, rows, states, ceilings: Ceilings::read(from)? })
    }

    fn is_empty(&self) -> bool {
        self.rows.get(0) == 0 && self.ceilings.is_none()
    }

    fn merge(&mut self, other: &Self) {
        match self.is_empty() {
            true => self.ceilings.clone_from(&other.ceilings),
            false => Ceilings::merge(&mut self.ceilings, &other.ceilings),
        }
        let targets = self.keys.merge(&other.keys);
        self.merge_totals(self.keys.len(), other, &targets);
    }

    /// Merges each group of `other` into the one that `targets` gives for it. There are then `groups` in all.
    pub fn merge_totals(&mut self, groups: usize, other: &Self, targets: &[u32]) {
        self.rows.merge(groups, &other.rows, targets);
        for (mine, theirs) in self.states.iter_mut().zip(&other.states) {
            mine.grow(groups);
            mine.merge(groups, theirs, targets);
        }
    }

    fn subtract(mut self, other: &Self) -> Option<Self> {
        let targets = self.keys.merge(&other.keys);
        let groups = self.grow();
        self.rows.subtract(groups, &other.rows, &targets);
        let is_exact = self.ceilings.is_none()
            && targets.iter().all(|&group| self.rows.get(group) > 0)
            && self.states.iter_mut().zip(&other.states).all(|(mine, theirs)| mine.subtract(groups, theirs, &targets));
        is_exact.then_some(self)
    }

    /// One column of the result, for some groups.
    pub fn column(
        &self,
        aggregates: &[Aggregate],
        column: usize,
        groups: impl ExactSizeIterator<Item = u32>,
    ) -> Result<Vector, QueryError> {
        match column.checked_sub(self.keys.columns.len()) {
            None => Ok(self.keys.columns[column].values().take(groups.map(|group| self.keys.id(column, group)))),
            Some(index) => self.state(index).finish(&aggregates[index], &self.rows, groups),
        }
    }

    /// The result's columns, for at least the groups that the scan's `top` keeps.
    pub fn finish(&self, scan: &Scan, aggregates: &[Aggregate], reserve: Reserve) -> Result<Vec<Vector>, QueryError> {
        let all = 0..self.keys.len() as u32;
        let columns = 0..self.keys.columns.len() + aggregates.len();
        let column = |column: usize, groups: Option<&[u32]>| match groups {
            None => {
                reserve(self.keys.text_bytes(column, all.clone()))?;
                self.column(aggregates, column, all.clone())
            }
            Some(groups) => {
                reserve(self.keys.text_bytes(column, groups.iter().copied()))?;
                self.column(aggregates, column, groups.iter().copied())
            }
        };
        let groups = match &scan.top {
            None => None,
            Some(top) if top.order.is_empty() => Some(all.clone().take(top::limit(top)).collect()),
            Some(top) => Some(top::candidates(top, (all.len(), columns.len()), column)?),
        };
        columns.map(|index| column(index, groups.as_deref())).collect()
    }
}

impl Rows {
    /// Appends rows, and prunes once there are over twice as many as the scan's limit. Returns whether it pruned.
    pub fn append(&mut self, scan: &Scan, columns: &[Vector], len: usize) -> bool {
        self.columns.iter_mut().zip(columns).for_each(|(mine, theirs)| mine.append(theirs));
        self.len = self.len.saturating_add(len);
        let crowded = scan.top.as_ref().is_some_and(|top| self.len / 2 > top::limit(top));
        if crowded {
            self.prune(scan);
        }
        crowded
    }

    /// If there are more rows than the scan's limit, sorts them and keeps only the first.
    pub fn prune(&mut self, scan: &Scan) {
        if let Some(top) = scan.top.as_ref().filter(|top| self.len > top::limit(top)) {
            top::apply(top, &mut self.columns);
            self.len = top::limit(top);
        }
    }
}
