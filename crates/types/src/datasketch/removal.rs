//! Takes erased values out of stored sketches.

use super::{BadSketch, Item, SketchKind, SketchUnion, read_theta};
use datasketches::theta::{CompactThetaSketch, ThetaANotB};
use std::collections::BTreeSet;

/// The first byte of an HLL is the length of its header in words of 4 bytes. After a shorter one than this comes a *coupon* of
/// 4 bytes for each value, and otherwise come registers.
pub(super) const HEADER_OF_REGISTERS: u8 = 10;
/// So many values always fit a theta sketch.
const VALUES_A_SKETCH: usize = 4_096;

/// The hashes of some values.
pub enum Removal {
    Theta(Vec<CompactThetaSketch>),
    Hll(BTreeSet<[u8; 4]>),
}

fn stored(kind: SketchKind, items: &[Item]) -> Vec<u8> {
    let mut union = SketchUnion::default();
    items.iter().for_each(|item| union.add(kind, *item));
    union.to_stored()
}

fn coupons(hll: &[u8]) -> Option<&[[u8; 4]]> {
    let header = *hll.first().filter(|words| **words < HEADER_OF_REGISTERS)?;
    hll.as_chunks().0.get(usize::from(header)..)
}

impl Removal {
    pub fn of(kind: SketchKind, items: &[Item]) -> Self {
        match kind {
            SketchKind::Theta => {
                Self::Theta(items.chunks(VALUES_A_SKETCH).filter_map(|it| read_theta(&stored(kind, it)).ok()).collect())
            }
            SketchKind::Hll => {
                Self::Hll(items.chunks(1).filter_map(|one| coupons(&stored(kind, one))?.first().copied()).collect())
            }
        }
    }

    /// Takes and gives what [`SketchUnion::to_stored`] does. An HLL's registers hold no value, and stay as they are.
    pub fn apply(&self, sketch: &[u8]) -> Result<Vec<u8>, BadSketch> {
        match self {
            Self::Theta(removed) if !sketch.is_empty() => {
                let without = |rest, part| ThetaANotB::new().compute(&rest, part, true).expect("both have one seed");
                Ok(removed.iter().fold(read_theta(sketch)?, without).serialize_compressed())
            }
            Self::Hll(removed)
                if let Some(all) = coupons(sketch).filter(|all| all.iter().any(|it| removed.contains(it))) =>
            {
                let (mut of_one, mut rest) = (stored(SketchKind::Hll, &[Item::Long(0)]), SketchUnion::default());
                for coupon in all.iter().filter(|it| !removed.contains(*it)) {
                    *of_one.last_chunk_mut().expect("it ends with its coupon") = *coupon;
                    rest.add_stored(&of_one)?;
                }
                Ok(rest.to_stored())
            }
            _ => Ok(sketch.into()),
        }
    }
}
