//! Runs a query while its version is still being checked, so that the check adds no round trip to a query that asks a node.
//!
//! The leader sends each commit to every broker, so the newest version that a broker has is nearly always the one that a round will
//! give. Nothing that was read on that *guess* leaves the broker, not even an error, unless the round confirms it.

use super::{PinnedVersion, Runs, STALE_ANSWER_AFTER};
use crate::{Broker, HEAD_TIMEOUT, QueryOptions};
use baton_catalog::Catalog;
use baton_types::{QueryError, Version};
use baton_wire::Span;
use futures::future::{MaybeDone, OptionFuture, maybe_done};
use std::{pin::pin, sync::Arc};
use tokio::time::Instant;

tokio::task_local! {
    /// Set while a run is dropped because its guess was wrong.
    static IS_GIVING_WAY: ();
}

/// For a destructor: whether its query goes on in another run, and has not been cancelled.
pub(crate) fn is_giving_way() -> bool {
    IS_GIVING_WAY.try_with(|()| ()).is_ok()
}

impl Broker {
    /// The outcome of `run` on a version as [`Self::pin`] gives it. It may be begun on others first, and dropped.
    pub(crate) async fn on_pinned_version<T, F: Future<Output = Result<T, QueryError>>>(
        &self,
        options: &QueryOptions,
        deadline: Instant,
        runs: &Runs,
        run: impl Fn(PinnedVersion, QueryOptions) -> F,
    ) -> Result<T, QueryError> {
        let (mut began, span) = (Instant::now(), Span::step(options.trace, "pin version"));
        let (mut guess, mut is_checked) = (self.guess(), false);
        let mut run_options = *options;
        loop {
            let mut running = pin!(maybe_done(OptionFuture::from(guess.clone().map(|guess| run(guess, run_options)))));
            let pinned = match &guess {
                Some(stale) if !stale.is_current => Ok(stale.clone()),
                _ => tokio::select! {
                    biased;
                    pinned = self.in_time(self.check(guess.as_ref(), is_checked), options.allow_stale, deadline.min(began + HEAD_TIMEOUT)) => pinned,
                    Some(never) = async { running.as_mut().await; None } => never,
                },
            };
            let pinned = match pinned {
                Ok(pinned) => pinned,
                Err(error) => {
                    let failed = Err(if deadline <= began + HEAD_TIMEOUT { QueryError::Deadline } else { error });
                    span.end(&failed);
                    return failed;
                }
            };
            if guess
                .as_ref()
                .is_some_and(|it| (it.catalog.version, it.is_current) == (pinned.catalog.version, pinned.is_current))
            {
                span.end(&Ok::<_, QueryError>(()));
                self.note_pin(options, began.elapsed());
                running.as_mut().await;
                return running.take_output().flatten().expect("it has run on the guess");
            }
            if let Some(guess) = guess.as_ref().filter(|_| !is_checked && pinned.is_current) {
                self.pins.missed_guesses.increment(1);
                let missed_at = Instant::now();
                Box::pin(runs.finish_reads(running.as_mut(), guess.catalog.version, &pinned.catalog)).await;
                // That time was spent on reading, and not on the pin.
                began += missed_at.elapsed();
            }
            IS_GIVING_WAY.sync_scope((), || running.set(MaybeDone::Gone));
            run_options.is_rerun = guess.is_some();
            (guess, is_checked) = (Some(pinned), true);
        }
    }

    /// The version that the query must have. If that is the guess, it is also held. Otherwise that wait goes with the next run.
    async fn check(&self, guess: Option<&PinnedVersion>, is_checked: bool) -> Arc<Catalog> {
        let catalog = match guess {
            Some(guess) if is_checked => guess.catalog.clone(),
            _ => self.current_where(|catalog| self.may_answer_from(catalog)).await,
        };
        if guess.is_some_and(|guess| guess.catalog.version == catalog.version) {
            self.holders.until_held(&catalog).await;
        }
        catalog
    }

    /// The version that a round will probably give, if the query would gain by beginning on it.
    fn guess(&self) -> Option<PinnedVersion> {
        let is_cut_off = self.pins.under_way_since().is_some_and(|since| since.elapsed() >= STALE_ANSWER_AFTER);
        let catalog = self.newest();
        // The empty version before a cluster's first commit has neither tables nor the cluster's format.
        let knows_cluster = self.replica.has_read_head() && catalog.version > Version::default();
        let is_worthwhile = self.pins.config.is_sequence_remote && !is_cut_off && knows_cluster;
        (is_worthwhile && self.may_answer_from(&catalog)).then_some(PinnedVersion { catalog, is_current: true })
    }

    fn note_pin(&self, options: &QueryOptions, took: std::time::Duration) {
        self.pins.seconds.record(took);
        self.door.note_pin(options, took);
    }
}
