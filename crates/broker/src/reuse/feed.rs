//! What the cached windows of each table are brought up to date from: the table's [`History`], and its families.

use super::{
    BackgroundRefresh, MAX_AGE,
    family::{Family, Fold, Member},
    history::{History, Rates},
};
use crate::{Broker, gather::Reader, route::stable_hash};
use baton_catalog::Catalog;
use baton_scan::Panel;
use baton_types::{EnvExt, Millis, TableId, Version, scan::Scan};
use futures::future::OptionFuture;
use parking_lot::{Mutex, RwLock};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{
        Semaphore,
        mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    },
    time::sleep,
};

/// Cells may take the cache's memory divided by the first of these, and histories by the second.
const CELLS_SHARE: usize = 4;
const HISTORIES_SHARE: usize = 16;
/// One commit's cells for one family may take the memory for cells divided by this.
const LARGEST_DELTA_SHARE: usize = 16;
/// The following times are set by [`BackgroundRefresh::every`]. By default, families are reviewed each second.
const REVIEWS_PER_PERIOD: u32 = 20;
/// Cells are kept for 40 s, so a panel that is refreshed in the background finds all that it needs.
const CELLS_PERIODS: u32 = 2;
/// Offsets are kept for 15 minutes, which is longer than rows stay in a tail.
const OFFSETS_PERIODS: u32 = 45;
/// Families are judged by the median of the rates at so many reviews.
const RATES_KEPT: usize = 60;
/// So many folds of a backlog run at a time, so that queries and the newest commits do not queue behind them.
const BACKLOG_FOLDS_AT_ONCE: usize = 3;

/// One table's history and families.
#[derive(Default)]
pub(super) struct Feed {
    pub history: RwLock<History>,
    /// By the hash of their scans. Each has a member, so the cache's size bounds their number.
    families: Mutex<BTreeMap<u64, Arc<Family>>>,
    /// The rates at the last reviews that found any events, oldest first.
    rates: Mutex<VecDeque<Rates>>,
}

impl Feed {
    /// The rates that the table usually has. By the `latest` alone, every family would fold after an outage, and none while
    /// ingestion catches up.
    fn usual_rates(&self, latest: Rates) -> Rates {
        let mut rates = self.rates.lock();
        rates.extend(Some(latest).filter(|it| it.events > 0.0));
        if rates.len() > RATES_KEPT {
            rates.pop_front();
        }
        let mut sorted = Vec::from(rates.clone());
        sorted.sort_by(|one, other| one.events.total_cmp(&other.events));
        sorted.get(sorted.len() / 2).copied().unwrap_or(latest)
    }
}

pub(super) struct Feeds {
    /// Bounded by the tables of the catalog.
    tables: RwLock<BTreeMap<TableId, Arc<Feed>>>,
    empty: Arc<Feed>,
    /// Each family bounds its folds.
    folds: (UnboundedSender<Fold>, tokio::sync::Mutex<UnboundedReceiver<Fold>>),
    config: BackgroundRefresh,
    cache_bytes: usize,
    /// For how long cells fit in their memory, at the rate at which they are being made.
    cells_lifetime: Mutex<Duration>,
}

impl Feeds {
    pub fn new(config: BackgroundRefresh, cache_bytes: usize) -> Self {
        let (sender, receiver) = unbounded_channel();
        let cells_lifetime = Mutex::new(config.every * CELLS_PERIODS);
        let (tables, empty) = Default::default();
        Self { tables, empty, folds: (sender, receiver.into()), config, cache_bytes, cells_lifetime }
    }

    /// The feed of the reader's table, which has followed it at least to the reader's version.
    /// A table with live shards needs none, and gets one that stays empty.
    pub fn of(&self, reader: &Reader) -> Arc<Feed> {
        if reader.table.live().is_some() {
            return self.empty.clone();
        }
        let known = self.tables.read().get(&reader.table.id).cloned();
        let feed = known.unwrap_or_else(|| self.tables.write().entry(reader.table.id).or_default().clone());
        if !feed.history.read().reaches(reader.catalog.version) {
            feed.history.write().follow(reader.table, reader.catalog.version, reader.broker.env.now());
        }
        feed
    }

    /// Makes a scan a member of its family, if it can be in one.
    pub fn join(&self, feed: &Feed, table: TableId, scan: &Scan) -> Option<Arc<Member>> {
        let (shared, panel) =
            Panel::of(scan).or_else(|| Panel::watching(scan).filter(|_| self.config.watches_arrivals))?;
        let mut families = feed.families.lock();
        let new = || Family::new(table, shared.clone(), self.folds.0.clone());
        let family = families.entry(stable_hash(&shared)).or_insert_with(new);
        (family.scan == shared).then(|| family.admit(panel))
    }

    pub fn has_backlog(&self) -> bool {
        self.tables.read().values().any(|feed| feed.families.lock().values().any(|family| family.has_backlog()))
    }

    pub fn review_interval(&self) -> Duration {
        self.config.every / REVIEWS_PER_PERIOD
    }

    /// How often a member must take its cells, if no query has it do so.
    pub fn member_period(&self) -> Duration {
        *self.cells_lifetime.lock() / CELLS_PERIODS
    }

    /// Follows all tables to `catalog`, and folds the commits after `folded_to` that no query has asked for. Returns the
    /// families, and the memory of the histories.
    fn follow(&self, catalog: &Catalog, folded_to: Version, now: Millis) -> (Vec<Arc<Family>>, usize) {
        let BackgroundRefresh { every, fewest_in_family, .. } = self.config;
        self.tables.write().retain(|table, _| catalog.tables.get(table).is_some_and(|it| it.live().is_none()));
        let feeds = self.tables.read().clone();
        let (mut all, mut bytes) = (Vec::new(), 0);
        for (table, feed) in feeds.iter().filter_map(|(id, feed)| Some((catalog.tables.get(id)?, feed))) {
            let mut history = feed.history.write();
            history.follow(table, catalog.version, now);
            history.trim([every * OFFSETS_PERIODS, MAX_AGE], self.cache_bytes / HISTORIES_SHARE / feeds.len());
            drop(history);

            feed.families.lock().retain(|_, family| family.has_members());
            let families: Vec<_> = feed.families.lock().values().cloned().collect();
            let history = feed.history.read();
            let rates = feed.usual_rates(history.rates(every / 4));
            for family in families.iter().filter(|family| family.review(rates, fewest_in_family, every)) {
                let new = history.up_to(catalog.version).take_while(|commit| commit.version > folded_to);
                new.filter(|commit| !commit.appends.is_empty()).for_each(|commit| family.fold(commit));
            }
            bytes += history.bytes();
            all.extend(families);
        }
        (all, bytes)
    }

    /// Drops the cells that are too old or do not fit, and returns the memory of the others. `reviews` has the newest
    /// version at each review whose successors' cells are kept, oldest first.
    fn trim_cells(&self, families: &[Arc<Family>], reviews: &mut VecDeque<Version>) -> usize {
        let (most_bytes, most_reviews) = (self.cache_bytes / CELLS_SHARE, CELLS_PERIODS * REVIEWS_PER_PERIOD);
        let mut by_version = BTreeMap::new();
        families.iter().for_each(|family| family.count_bytes(&mut by_version));
        let bytes_after = |version: Version| by_version.range(version.next()..).map(|(_, bytes)| bytes).sum::<usize>();
        while reviews.len() > most_reviews as usize + 1 || reviews.len() > 1 && bytes_after(reviews[0]) > most_bytes {
            reviews.pop_front();
        }
        families.iter().for_each(|family| family.drop_up_to(reviews[0]));

        const MEASURED_REVIEWS: usize = 4;
        let lately = bytes_after(reviews[reviews.len().saturating_sub(MEASURED_REVIEWS + 1)]);
        let fitting =
            (most_bytes * MEASURED_REVIEWS / lately.max(1)).clamp(CELLS_PERIODS as usize, most_reviews as usize);
        *self.cells_lifetime.lock() = self.config.every / REVIEWS_PER_PERIOD * fitting as u32;
        bytes_after(reviews[0])
    }
}

/// Keeps the histories and the families up to date and within their memory, which the cached windows then do without.
pub(super) async fn keep_reviewing(broker: Arc<Broker>) {
    let (feeds, mut reviews) = (&broker.windows.feeds, VecDeque::new());
    loop {
        sleep(feeds.review_interval()).await;
        let catalog = broker.newest();
        // A fold that has failed gets a second try.
        let folded_to = reviews.iter().nth_back(1).copied().unwrap_or(catalog.version);
        let (families, history_bytes) = feeds.follow(&catalog, folded_to, broker.env.now());
        reviews.push_back(catalog.version);
        let bytes = history_bytes + feeds.trim_cells(&families, &mut reviews);
        metrics::gauge!("baton_broker_family_bytes").set(bytes as f64);
        broker.windows.cache.set_capacity(feeds.cache_bytes.saturating_sub(bytes) as u64);
    }
}

/// Starts the folds that families ask for.
pub(super) async fn keep_folding(broker: Arc<Broker>) {
    let feeds = &broker.windows.feeds;
    let mut folds = feeds.folds.1.lock().await;
    let backlog_turns = Arc::new(Semaphore::new(BACKLOG_FOLDS_AT_ONCE));
    while let Some(fold) = folds.recv().await {
        let turn = OptionFuture::from(fold.is_backlog().then(|| backlog_turns.clone().acquire_owned()));
        let (owner, most_bytes) = (broker.clone(), feeds.cache_bytes / CELLS_SHARE / LARGEST_DELTA_SHARE);
        broker.env.start(async move {
            let _turn = turn.await;
            Box::pin(fold.run(owner, most_bytes)).await;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_and_its_backlog_leave_the_usual_rate_alone_and_a_lasting_change_does_not() {
        let feed = Feed::default();
        let after = |reviews, events| {
            Vec::from_iter((0..reviews).map(|_| feed.usual_rates(Rates { events, checkpoints: 40.0 }).events))
        };
        let usual = [after(60, 6e5), after(100, 0.0), after(15, 2e6), after(60, 6e5)].concat();
        assert!(usual.iter().all(|events| *events == 6e5));
        assert_eq!(after(31, 1e3).last(), Some(&1e3));
    }
}
