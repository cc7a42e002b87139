use super::{
    archive::{Appender, Archive, ArchiveError, Entry, bytes_of},
    history::PastQuery,
    rows::Row,
};
use async_trait::async_trait;
use baton_storage::{MemoryStore, Store, StoreError};
use baton_types::{Env, Level, QueryId, SystemEnv, time};
use baton_wire::ListedQuery;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};

fn row(start: i64, subject: u64, queries: u64) -> Row {
    let (user, detail) = (Some("portal".into()), Some(format!("s{subject}").into()));
    let (level, owner) = (Level::Minute, subject + 1);
    Row { start, level, owner, user, detail, is_filtered: false, queries, errors: 0, cpu_us: queries }
}

/// A store whose calls take turns at random, and whose writes may fail before they happen, after, or long before.
#[derive(Default)]
struct Unreliable {
    files: MemoryStore,
    draws: Mutex<u64>,
    late: Mutex<Vec<(String, Bytes)>>,
}

impl Unreliable {
    fn draw(&self, below: u64) -> u64 {
        let mut draws = self.draws.lock();
        *draws += 1;
        xxhash_rust::xxh3::xxh3_64(&draws.to_le_bytes()) % below
    }

    async fn delay(&self) {
        for _ in 0..1 << self.draw(10) {
            tokio::task::yield_now().await;
        }
    }
}

#[async_trait]
impl Store for Unreliable {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.delay().await;
        let late = (self.draw(6) == 0).then(|| self.late.lock().pop()).flatten();
        if let Some((path, bytes)) = late {
            _ = self.files.create(&path, bytes).await;
        }
        match self.draw(12) {
            0 => {}
            1 => self.late.lock().push((path.into(), bytes)),
            2 => _ = self.files.create(path, bytes).await,
            _ => return self.files.create(path, bytes).await,
        }
        Err(StoreError::Failed("no answer".into()))
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        self.delay().await;
        self.files.get(path).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.delay().await;
        self.files.list(folder).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        self.delay().await;
        if self.draw(12) == 0 { Err(StoreError::Failed("no answer".into())) } else { self.files.delete(path).await }
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.files.restore(path, bytes).await
    }
}

/// Its bytes are so few that nearly each part is merged at once.
const ARCHIVE: Archive =
    Archive { folder: "usage", bytes: 2_000, retention: Duration::from_secs(1_000_000_000), is_exact: true };

#[tokio::test]
async fn each_part_counts_once_whatever_fails_and_however_merges_race() {
    let (deep, minute) = (Unreliable::default(), SystemEnv.now() / time::MINUTE * time::MINUTE);
    let (given, confirmed) = (Mutex::new([0; 3]), Mutex::new([0; 3]));
    let counts = async || {
        let (rows, _) = ARCHIVE.read::<Row>(&deep).await.ok()?;
        Some([1, 2, 3].map(|owner| rows.iter().filter(|it| it.owner == owner).map(|it| it.queries).sum::<u64>()))
    };
    let write = async |broker: usize| {
        let mut appender = Appender::new(ARCHIVE);
        for round in 0.. {
            let rows = if round < 300 { vec![row(minute, broker as u64, 1); 5] } else { Vec::new() };
            given.lock()[broker] += rows.len() as u64;
            if appender.append(&deep, rows).await.is_err() {
                continue;
            }
            confirmed.lock()[broker] = given.lock()[broker];
            _ = appender.tidy(&deep, true).await;
            if round >= 300 {
                return;
            }
            if deep.draw(10) == 0 {
                appender = Appender::new(ARCHIVE);
            }
        }
    };
    let read = async {
        let mut answers = 0;
        while *confirmed.lock() != [1_500; 3] {
            let least = *confirmed.lock();
            let Some(seen) = counts().await else { continue };
            let most = *given.lock();
            assert!((0..3).all(|it| (least[it]..=most[it]).contains(&seen[it])), "{least:?} {seen:?} {most:?}");
            answers += 1;
        }
        assert!(answers > 0);
    };
    tokio::join!(write(0), write(1), write(2), read);
    assert_eq!(counts().await, Some([1_500; 3]));
    assert!(deep.files.list("usage").await.unwrap().len() < 60);
}

#[tokio::test]
async fn a_damaged_file_is_named_and_never_taken_for_empty() {
    let deep = MemoryStore::default();
    Appender::new(ARCHIVE).append(&deep, vec![row(0, 0, 1)]).await.unwrap();
    let path = deep.list("usage").await.unwrap().remove(0);
    deep.restore(&path, Bytes::from_static(b"rubbish")).await.unwrap();
    assert!(matches!(ARCHIVE.read::<Row>(&deep).await, Err(ArchiveError::Damaged(named)) if named == path));
}

#[test]
fn condensed_rows_fit_and_keep_each_months_sums() {
    let first = time::parse("2027-01-29T00:00:00Z").unwrap();
    let rows: Vec<_> =
        (0..20_000).map(|n| row(first + n / 3 * time::MINUTE, (n * n % 499) as u64, 1 + n as u64 % 7)).collect();
    let sums = |rows: &[Row], is_by_subject: bool| {
        let mut sums = BTreeMap::<_, u64>::new();
        for row in rows {
            let key = (time::format(row.start)[..7].to_owned(), row.detail.clone().filter(|_| is_by_subject));
            *sums.entry(key).or_default() += row.queries;
        }
        sums
    };
    for (bytes, keeps_subjects, finest) in [
        (3_000_000, true, Level::Minute),
        (500_000, true, Level::Minute),
        (70_000, true, Level::Minute),
        (20_000, false, Level::Month),
    ] {
        let condensed = Row::condense(rows.clone(), bytes);
        assert!(bytes_of(&condensed) <= bytes);
        assert_eq!(sums(&condensed, keeps_subjects), sums(&rows, keeps_subjects), "{bytes}");
        assert_eq!(condensed[0].level, finest, "{bytes}");
    }
}

#[test]
fn a_flood_of_one_tenants_errors_displaces_no_other_query() {
    let past = |token: u64, state: &str, started: i64| {
        let (label, user, took, rows_read, subject, cost) = Default::default();
        let (id, state, text) = (QueryId(started as u64), state.into(), "SELECT".into());
        let query = ListedQuery { id, label, user, state, started, took, rows_read, text, subject, cost };
        PastQuery { broker: "b".into(), token, query }
    };
    let flood = (10..5_000).map(|started| past(1, "syntax", started));
    let kept =
        PastQuery::condense([past(1, "done", 0), past(2, "syntax", 1)].into_iter().chain(flood).collect(), 20_000);
    assert!(bytes_of(&kept) <= 20_000);
    assert!([0, 1, 4_999].iter().all(|started| kept.iter().any(|it| it.query.started == *started)));
}
