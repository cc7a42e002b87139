//! Lists a bucket's folder of millions of files: in ranges of names side by side, and on from where a request has failed.
//!
//! A page takes about 150 ms and has 1,000 names. The first page of each range shows how densely the names lie, and so where
//! the next range can begin. A folder of one page takes one request. See journal/names-and-listings.md.

use crate::StoreError;
use futures::{StreamExt, stream::FuturesUnordered};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// A range has about so many pages. The next begins one page later, so this is also how many are listed at once.
const PAGES_IN_RANGE: u64 = 32;
/// Each page after the first is asked for so many times, with this timeout and this pause, before the listing is given up.
const ATTEMPTS: u32 = 5;
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Where a page begins: at the `token` of the page before it, or else after a path.
#[derive(Clone)]
pub(super) struct Position {
    pub after: Option<String>,
    pub token: Option<String>,
}

pub(super) struct Page {
    pub paths: Vec<String>,
    /// The token of the next page, if there is one.
    pub next: Option<String>,
}

/// All the paths after `start`, sorted.
pub(super) async fn after<F: Future<Output = Result<Page, StoreError>>>(
    start: Option<String>,
    read_page: impl Fn(Position) -> F,
) -> Result<Vec<String>, StoreError> {
    let read = async |from: Position, until: Option<String>, attempts: u32| {
        for _ in 1..attempts {
            if let Ok(Ok(page)) = timeout(PAGE_TIMEOUT, read_page(from.clone())).await {
                return Ok((from, until, page));
            }
            sleep(RETRY_PAUSE).await;
        }
        read_page(from.clone()).await.map(|page| (from, until, page))
    };
    // Nothing is lost if the first page fails, so its caller hears of that at once.
    let mut reads = FuturesUnordered::from_iter([read(Position { after: start, token: None }, None, 1)]);
    let mut all = Vec::new();
    while let Some(outcome) = reads.next().await {
        let (Position { after, token }, mut until, Page { mut paths, next }) = outcome?;
        // A store that ignores where a listing is to start gives earlier names, and is then listed in one range.
        let is_in_place = paths.last() > after.as_ref();
        if token.is_none() && next.is_some() && is_in_place {
            until = paths.first().zip(paths.last()).and_then(|(first, last)| end_of_range(first, last));
            reads.extend(until.clone().map(|end| read(Position { after: Some(end), token: None }, None, ATTEMPTS)));
        }
        let is_beyond = |path: &String| until.as_ref().is_some_and(|until| path > until);
        let next = next.filter(|_| !paths.last().is_some_and(is_beyond));
        paths.retain(|path| Some(path) > after.as_ref() && !is_beyond(path));
        all.append(&mut paths);
        reads.extend(next.map(|token| read(Position { after, token: Some(token) }, until, ATTEMPTS)));
    }
    all.sort_unstable();
    Ok(all)
}

/// A path that lies about [`PAGES_IN_RANGE`] pages after the page from `first` to `last`, if their names begin with numbers.
/// Those are a stamp or a nonce (see [`baton_types::FileId`]). Any path after `last` would give the same listing.
fn end_of_range(first: &str, last: &str) -> Option<String> {
    const NONCE_DIGITS: usize = 16;
    fn digits(path: &str) -> Option<&str> {
        path.rsplit('/').next()?.split(|it: char| !it.is_ascii_hexdigit()).next()
    }
    let (folder, width) = (last.rsplit_once('/')?.0, digits(last)?.len());
    let number = |path| u64::from_str_radix(digits(path)?, if width == NONCE_DIGITS { 16 } else { 10 }).ok();
    let page = number(last)?.checked_sub(number(first)?)?.checked_add(1)?;
    let end = number(last)?.checked_add(page.checked_mul(PAGES_IN_RANGE)?)?;
    let end = if width == NONCE_DIGITS { format!("{folder}/{end:016x}") } else { format!("{folder}/{end:0width$}") };
    Some(end).filter(|end| end.as_str() > last)
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::{FileId, Version};
    use std::cell::Cell;
    use tokio::time::Instant;

    const PAGE: usize = 50;

    /// Lists the `paths` from a store that takes a second for a page and fails one request in 40. Returns the seconds and the requests.
    async fn listed(mut paths: Vec<String>, ignores_start: bool) -> (u64, usize) {
        paths.sort_unstable();
        let (paths, requests, began) = (&paths, &Cell::new(0), Instant::now());
        let page = |Position { after, token }| async move {
            let fails = requests.replace(requests.get() + 1) % 40 == 39;
            sleep(Duration::from_secs(1)).await;
            let start = paths.partition_point(|path| !ignores_start && Some(path) <= after.as_ref());
            let start = token.map_or(start, |token: String| token.parse().unwrap());
            let end = paths.len().min(start + PAGE);
            let page = Page { paths: paths[start..end].to_vec(), next: (end < paths.len()).then(|| end.to_string()) };
            if fails { Err(StoreError::Failed("busy".into())) } else { Ok(page) }
        };
        assert!(after(None, page).await.unwrap() == *paths);
        (began.elapsed().as_secs(), requests.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_folder_is_listed_whole_and_side_by_side_although_requests_fail() {
        let files = |count: u64, is_spread: fn(u64) -> bool| {
            let nonce = |n: u64| xxhash_rust::xxh3::xxh3_64(&n.to_le_bytes());
            let id = move |n| FileId { stamp: Version(n / 3), nonce: nonce(n), is_spread: is_spread(n) };
            Vec::from_iter((0..count).map(|n| id(n).path()).chain(["segments/stray".into()]))
        };
        for is_spread in [|_| true, |_| false, |n| n > 20_000] {
            let (seconds, requests) = listed(files(50_000, is_spread), false).await;
            assert!(seconds < 150 && requests < 1_150, "1,000 pages took {seconds} s and {requests} requests");
        }
        assert!(listed(files(50_000, |_| true), true).await.1 < 1_150);
        assert_eq!(listed(files(10, |_| true), false).await, (1, 1));
    }
}
