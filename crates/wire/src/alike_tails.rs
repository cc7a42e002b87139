//! Sends the pieces of an ingester's tails as one, where they differ only in their partitions and offsets.

use crate::{Piece, RunScan};
use baton_catalog::TailPiece;
use baton_types::{Offsets, Partition};

/// The partitions and offsets of further pieces that are otherwise like one piece of a tail.
pub type AlikeTails = Vec<(Partition, Offsets)>;

impl RunScan {
    /// Makes each of [`Self::alike_tails`] a piece of its own, which follows the one that it is like. Positions in a reply
    /// count these too.
    pub fn spell_out_tails(&mut self) {
        if self.alike_tails.is_empty() {
            return;
        }
        let mut alike = std::mem::take(&mut self.alike_tails).into_iter();
        let mut pieces = Vec::with_capacity(self.pieces.len() + alike.as_slice().iter().map(Vec::len).sum::<usize>());
        for piece in &self.pieces {
            pieces.push(piece.clone());
            if let Piece::Tail(first) = piece {
                let like_first = |(partition, offsets)| Piece::Tail(TailPiece { partition, offsets, ..first.clone() });
                pieces.extend(alike.next().unwrap_or_default().into_iter().map(like_first));
            }
        }
        self.pieces = pieces;
    }
}
