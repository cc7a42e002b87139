//! Answers for the pieces of a table with a `key`, and folds its changes. See docs/concepts/keys.md.
//!
//! A piece is some of the table's keys. Its rows are the winners among its base and all newer changes.

mod cache;
mod files;
mod fold;
mod parts;
mod refresh;

pub(crate) use cache::WinnerCache;

use crate::{Server, segment_cache::CopyError, source::OpenSegment};
use baton_holder::{ScanAnswer, refusal};
use baton_scan::{
    Partial, ScanError, Stats,
    winners::{OpenFiles, share_of},
};
use baton_types::{
    EnvExt, FileRef,
    keyed::{History, KeyPiece},
    panics::contain,
};
use baton_wire::CallError;
use futures::future::try_join_all;
use refresh::{Masks, Wanted, input_of};
use std::{collections::BTreeMap, sync::Arc};

/// Why pieces are not in an answer.
#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Unreadable(CopyError),
    #[error(transparent)]
    Scan(ScanError),
}

/// The files that one request has opened.
type Sources = BTreeMap<FileRef, OpenSegment>;

impl Server {
    /// Adds the rows of all the pieces to the answer, or else declines them all. They must have the same intervals.
    pub(crate) async fn scan_keys(
        &self,
        answer: &mut ScanAnswer,
        history: &Arc<History>,
        asked: &[(usize, &KeyPiece)],
    ) -> Result<(), CallError> {
        let (mut whole, mut parts) = (Vec::new(), Vec::new());
        for (_, piece) in asked {
            match self.parts_of(&piece.base, history) {
                None => whole.push(*piece),
                Some(bases) => {
                    parts.extend(bases.into_iter().map(|base| KeyPiece { base, is_refresh: false, ..(*piece).clone() }))
                }
            }
        }
        let rounds = parts.iter().map(|part| (vec![part], false)).chain((!whole.is_empty()).then_some((whole, true)));
        for (round, (pieces, are_whole)) in Vec::from_iter(rounds).into_iter().enumerate() {
            let mut sources = Sources::new();
            let scanned = self.scan_winners(answer, history, (&pieces, are_whole), &mut sources).await;
            let may_have_rotted = matches!(
                scanned,
                Err(Failure::Scan(ScanError::Corrupt { .. } | ScanError::Panicked(_) | ScanError::Internal(_)))
            );
            let why = match (self.find_damage(history, &sources, may_have_rotted).await, scanned) {
                (Some(why), _) => why,
                (None, Ok(scanned)) => {
                    drop(sources);
                    answer.add(&*self.env, &self.pool, scanned).await?;
                    continue;
                }
                (None, Err(Failure::Scan(error))) => return Err(refusal(error)),
                (None, Err(Failure::Unreadable(error))) => error.to_string(),
            };
            // The answer has some of the pieces' rows by now, so they can no longer be declined.
            if round > 0 {
                return Err(CallError::Failed(why));
            }
            asked.iter().for_each(|(position, _)| answer.decline(*position, why.clone()));
            break;
        }
        Ok(())
    }

    /// A file that has changed or rotted can have caused any result, and so can have misled the cache.
    async fn find_damage(&self, history: &History, sources: &Sources, may_have_rotted: bool) -> Option<String> {
        let mut damaged = None;
        for (file, source) in sources {
            let is_damaged = match self.is_intact(source) {
                true => may_have_rotted && self.is_corrupt(source).await,
                // A piece needs many files, so one may well be released meanwhile. Its mapping still has its bytes.
                false => self.segment_cache.has(file.id) || self.is_corrupt(source).await,
            };
            if is_damaged {
                self.segment_cache.suspect(*file);
                self.winners.forget_file(*file);
                self.winners.forget_bases(history.table);
                damaged = Some(format!("its copy of {} is damaged or gone", file.id));
            }
        }
        damaged
    }

    async fn scan_winners(
        &self,
        answer: &ScanAnswer,
        history: &Arc<History>,
        (pieces, are_whole): (&[&KeyPiece], bool),
        sources: &mut Sources,
    ) -> Result<(Partial, Stats), Failure> {
        let _until_scanned = if are_whole {
            let oldest = pieces.iter().map(|piece| &piece.base).min_by_key(|base| base.as_of);
            let needed = oldest.into_iter().flat_map(|base| history.files_for(base));
            let needed = needed.chain(pieces.iter().flat_map(|piece| piece.base.files())).collect();
            self.open_all(history, needed, sources).await.map_err(Failure::Unreadable)?;
            None
        } else {
            Some(self.open_part(&pieces[0].base, history, sources).await?)
        };
        let (masks, intervals) =
            (self.find_winners(history, (pieces, are_whole), sources).await?, &pieces[0].intervals);
        if pieces[0].is_refresh {
            let bases = pieces.iter().flat_map(|piece| piece.base.files()).collect();
            let wanted = Wanted { table: history.table, intervals, masks: &masks, bases };
            if let Some(refreshed) = self.refresh(answer, wanted, sources).await {
                return Ok(refreshed);
            }
        }
        let inputs = masks.into_iter().map(|(file, rows)| input_of(sources[&file].segment(), intervals, rows));
        answer.scan(&self.pool, inputs.collect()).await.map_err(Failure::Scan)
    }

    async fn find_winners(
        &self,
        history: &Arc<History>,
        (pieces, are_whole): (&[&KeyPiece], bool),
        sources: &mut Sources,
    ) -> Result<Masks, Failure> {
        let open = Arc::new(segments_of(sources));
        let finding: Vec<_> =
            pieces.iter().map(|piece| self.winners.find(&piece.base, history, &open, are_whole)).collect();
        let winners = try_join_all(finding).await.map_err(Failure::Scan)?;
        let mut winners: Vec<_> = winners.iter().map(|winners| winners.after(history)).collect();
        let others = winners.iter().flatten().map(|(file, _)| *file).filter(|file| !open.contains_key(file));
        self.open_all(history, others.collect(), sources).await.map_err(Failure::Unreadable)?;

        if pieces.iter().any(|piece| piece.share != KeyPiece::WHOLE) {
            let (pieces, history, open) =
                (Vec::from_iter(pieces.iter().copied().cloned()), history.clone(), segments_of(sources));
            let narrow = move || {
                for (piece, files) in pieces.iter().zip(&mut winners) {
                    for (file, rows) in files {
                        *rows = Arc::new(share_of(piece, &history.rules, *file, &open[file], rows)?);
                    }
                }
                Ok(winners)
            };
            winners = self.env.background(move || contained(narrow)).await.map_err(Failure::Scan)?;
        }
        // Each file of changes has rows of all pieces, and is scanned once for them.
        let mut masks = Masks::new();
        for (file, rows) in winners.into_iter().flatten() {
            masks.entry(file).and_modify(|all| Arc::make_mut(all).add_all(&rows)).or_insert(rows);
        }
        Ok(masks)
    }
}

fn segments_of(sources: &Sources) -> OpenFiles {
    sources.iter().map(|(file, source)| (*file, source.segment().clone())).collect()
}

fn contained<T>(work: impl FnOnce() -> Result<T, ScanError>) -> Result<T, ScanError> {
    contain(work).unwrap_or_else(|message| Err(ScanError::Panicked(message)))
}
