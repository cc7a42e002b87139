//! Gives each broker a share of a table's tenants. It mirrors and caches only those, and passes other tenants' scans on.
//!
//! A passed scan is answered at exactly the sender's version or not at all, and then the sender asks the ingesters. So it
//! does not matter if brokers disagree about the shares.

use crate::{Broker, QueryOptions, freshness, peers::SILENCE_TIMEOUT, pinned::Pinned};
use arrow_array::RecordBatch;
use arrow_ipc::{reader::StreamReader, writer::StreamWriter};
use baton_catalog::{Catalog, Role, Table};
use baton_types::{NodeId, QueryId, Snapshot, TableScan, scan::Scan};
use baton_wire::{CallError, PassScan, Share};
use bytes::Bytes;
use std::sync::Arc;
use tokio::time::Instant;

fn brokers(catalog: &Catalog) -> impl Iterator<Item = NodeId> {
    catalog.nodes.iter().filter(|(_, node)| node.role == Role::Broker).map(|(id, _)| *id)
}

/// The index of the share that has all the tenants which the scan reads, if one does.
pub(crate) fn share_of_scan(share: &Share, scan: &Scan) -> Option<u32> {
    let mut indexes = scan.filter.values_of(&share.column)?.iter().map(|tenant| share.index_of(tenant));
    indexes.next().filter(|first| indexes.all(|index| index == *first))
}

impl Broker {
    pub(crate) fn own_share(&self, catalog: &Catalog, table: &Table) -> Option<Share> {
        let (own, _) = catalog.node(&self.name).filter(|_| catalog.format >= baton_types::Format::V0_4)?;
        let column = table.tenant().or(table.physical.spec.sort_by.first())?.clone();
        let (index, count) = (brokers(catalog).position(|id| id == own)? as u32, brokers(catalog).count() as u32);
        (count > 1 && self.busy.memory.is_usable()).then_some(Share { column, index, count })
    }

    /// Answers a scan that another broker has passed on.
    pub async fn answer_passed(
        self: &Arc<Self>,
        PassScan { version, now, scan }: PassScan,
    ) -> Result<Bytes, CallError> {
        let catalog = if self.newest().version < version { self.head().await? } else { self.newest() };
        if catalog.version != version {
            return Err(CallError::Failed("this broker is at another version".into()));
        }
        let options = QueryOptions::new(QueryId(self.env.random()));
        let freshness = Arc::new(freshness::Check::new(Instant::now(), &options, true));
        let (without, lease, pilots, named, finished, system_memory) = Default::default();
        let pinned = Pinned {
            broker: self.clone(),
            catalog,
            now,
            options,
            without,
            lease,
            pilots,
            freshness,
            named,
            finished,
            system_memory,
            lookup_tables: Default::default(),
        };
        let rows = pinned.scan(&scan).await?;
        let encoded = StreamWriter::try_new(Vec::new(), &rows.schema())
            .and_then(|mut writer| writer.write(&rows).and_then(|()| writer.into_inner()));
        encoded.map(Bytes::from).map_err(|error| CallError::Failed(error.to_string()))
    }
}

impl Pinned {
    /// The result of another broker's tenant's scan, if that broker gives it.
    pub(crate) async fn pass_on(&self, table: &Table, scan: &TableScan) -> Option<RecordBatch> {
        let is_ordinary = self.options.cache && self.options.summaries && !self.options.is_of_stored_rows;
        let share = self.broker.own_share(&self.catalog, table).filter(|_| is_ordinary && self.without.is_empty())?;
        let index = share_of_scan(&share, &scan.scan).filter(|index| *index != share.index)?;
        let peers = &self.broker.peers;
        let peer = peers.get(&self.catalog, brokers(&self.catalog).nth(index as usize)?)?;
        let request = PassScan { version: self.catalog.version, now: self.now, scan: scan.clone() };
        let reply = tokio::select! {
            biased;
            reply = peers.call(&peer, request) => reply.ok(),
            () = peers.until_silent(&peer, SILENCE_TIMEOUT) => None,
        };
        match reply {
            Some(encoded) => StreamReader::try_new(&encoded[..], None).ok()?.next()?.ok(),
            // Cached here, the tenant would join a family, which the mirror could then no longer serve.
            None if scan.stages.is_empty() => {
                let (reader, intervals) = self.reader(scan).ok()?;
                reader.answer(&intervals).await.ok()
            }
            None => None,
        }
    }
}
