//! Finds the deletions that do not concern a scan, which its cached partials then pass over.

use crate::gather::Reader;
use baton_catalog::Change;
use baton_segment::Segment;
use baton_types::{Column, TableId, Value, Version, scan::Expr};
use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use std::{collections::HashSet, hash::BuildHasher, sync::Arc};

/// So many tenants of all deletions are remembered, in 4 MiB or so.
const TENANTS_KEPT: u64 = 1 << 18;

type Key = (TableId, Version, Column);
/// The hashes of the tenants. A collision only makes a tenant's windows heed a deletion that they need not.
type Tenants = Arc<HashSet<u64, FixedState>>;

#[derive(Clone)]
struct ByTenants;

impl Weighter<Key, Tenants> for ByTenants {
    fn weight(&self, _: &Key, tenants: &Tenants) -> u64 {
        // An entry takes as much as some dozens of hashes.
        tenants.len() as u64 + 32
    }
}

/// For each small deletion, the tenants that it has taken rows from. Erasing a person leaves nearly all tenants alone, though its
/// condition does not say so.
pub(super) struct ErasedTenants(Cache<Key, Tenants, ByTenants, FixedState>);

fn hash(tenant: &Value) -> u64 {
    FixedState::default().hash_one(tenant)
}

fn tenants_in(files: &[Bytes], column: &Column) -> Option<Tenants> {
    let mut tenants = HashSet::default();
    for file in files {
        let segment = Segment::from_bytes(file.clone()).ok()?;
        // A file has no column in which all its rows are null, and no list of values has null.
        if let Some(values) = segment.sections()[0].column(&column.name).ok()? {
            tenants.extend((0..values.rows()).filter_map(|row| values.get(row)).map(|key| hash(&values.value(key))));
        }
    }
    Some(tenants.into())
}

impl ErasedTenants {
    pub fn new() -> Self {
        let mut options = OptionsBuilder::new();
        options.weight_capacity(TENANTS_KEPT).estimated_items_capacity(4_096).shards(1);
        let options = options.build().expect("the options are complete");
        Self(Cache::with_options(options, ByTenants, FixedState::default(), Default::default()))
    }

    pub fn forget(&self) {
        self.0.clear();
    }

    /// Whether the change is a deletion of no row that the reader's scan selects.
    pub fn is_untouched(&self, reader: &Reader, change: &Change) -> bool {
        let (table, filter) = (reader.table, &reader.scan.filter);
        let Some(deletion) = change.only_removes.then(|| table.deletion_at(change.version)).flatten() else {
            return false;
        };
        let has_own_rows = || {
            let column = table.leading_column()?;
            let own = filter.values_of_expr(&Expr::Column(column.clone()))?;
            let files = table.all_erased_rows(change.version, column)?;
            let key = (table.id, change.version, column.clone());
            let erased = self.0.get_or_insert_with(&key, || tenants_in(files, column).ok_or(())).ok()?;
            Some(own.iter().any(|tenant| erased.contains(&hash(tenant))))
        };
        deletion.spares_all(filter) || has_own_rows() == Some(false)
    }
}
