//! Into how many shards a table's files are cut, and where each shard lies. See journal/placing-by-shard.md.
//!
//! No commit records the number. Each file says which tenants it can have, so files that were cut differently go together.

use crate::{Catalog, Role, Table};
use baton_types::{Division, Format, NodeId, ShardKey, TenantRange, scan::Filter};
use std::{cmp::Reverse, collections::BTreeMap};

/// Two shards would spare a tenant too few servers to be worth twice the files.
const MIN_BITS: u32 = 2;
/// A query of all tenants reads some files of each shard.
const MAX_BITS: u32 = 8;
/// A table has no more shards than can each fill a file divided by this.
const SHARDS_PER_FILE: u64 = 8;

impl Table {
    /// The key by which the values of this stored column are hashed, if they can be. It lasts as long as the table does.
    pub fn shard_key_of(&self, column: &str) -> Option<ShardKey> {
        let spec = &self.physical.spec;
        let column = spec.column(column).filter(|_| spec.may_be_tenant(column))?;
        Some(ShardKey { column: column.clone(), seed: self.id.0 })
    }

    /// The key by which its files are cut. Only a table with a tenant column has one.
    pub fn shard_key(&self) -> Option<ShardKey> {
        let spec = &self.physical.spec;
        self.shard_key_of(spec.sort_by.first().filter(|_| spec.sorts_by_tenant)?)
    }

    /// See [`ShardKey::named_by`].
    pub fn tenants_named_by(&self, filter: &Filter) -> Option<baton_types::NamedTenants> {
        self.shard_key()?.named_by(filter)
    }

    /// How its files should be cut on so many servers, once it has `more_rows`. A copy of an average shard fills one or two servers.
    pub fn division(&self, format: Format, servers: usize, more_rows: u64, file_rows: u64) -> Option<Division> {
        let by_servers = servers as u64 / u64::from(self.spec.replicas.max(1));
        let by_rows = self.timeline.rows().saturating_add(more_rows) / (file_rows / SHARDS_PER_FILE).max(1);
        let bits =
            by_servers.min(by_rows).checked_ilog2().filter(|bits| *bits >= MIN_BITS && format >= Format::V0_5)?;
        Some(Division { key: self.shard_key()?, bits: bits.min(MAX_BITS) as u8 })
    }

    /// The servers that hold files of the shard, those with the most bytes first. This looks at every segment.
    pub fn homes(&self, shard: TenantRange) -> Vec<NodeId> {
        let mut bytes = BTreeMap::<NodeId, u64>::new();
        for segment in self.timeline.iter().filter(|it| it.file.tenants.is_some_and(|range| range.overlaps(shard))) {
            segment.holders.iter().for_each(|holder| *bytes.entry(*holder).or_default() += segment.file.file.bytes);
        }
        let mut homes: Vec<_> = bytes.keys().copied().collect();
        homes.sort_by_key(|home| Reverse(bytes[home]));
        homes
    }
}

impl Catalog {
    /// [`Table::division`] on the servers that are not being drained.
    pub fn division(&self, table: &Table, more_rows: u64, file_rows: u64) -> Option<Division> {
        let servers = self.nodes.iter().filter(|(id, node)| node.role == Role::Server && !self.draining.contains(*id));
        table.division(self.format, servers.count(), more_rows, file_rows)
    }
}
