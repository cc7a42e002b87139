//! The union of values and sketches. It is the same in whatever order they are added, so every plan gives the same estimate.

use super::{BadSketch, SketchKind, read_hll, read_theta, removal::HEADER_OF_REGISTERS};
use base64::prelude::{BASE64_STANDARD, Engine};
use datasketches::{
    common::{NumStdDev, ResizeFactor},
    hash::value::{canonical_float, raw_bytes},
    hll::{HllType, HllUnion},
    theta::{CompactThetaSketch, ThetaSketch, ThetaSketchBuilder, ThetaSketchView, ThetaUnion, ThetaUnionBuilder},
};
use smallvec::SmallVec;
use std::hash::Hash;

/// Druid's default sizes, as powers of two. Summaries store such unions, so these must never change.
const THETA_LG_SIZE: u8 = 14;
const HLL_LG_SIZE: u8 = 12;
/// Most groups have few values, so their tables start small and only double.
const GROWTH: ResizeFactor = ResizeFactor::X2;

/// A plain value, as Druid hashes it.
#[derive(Clone, Copy, Debug)]
pub enum Item<'a> {
    Long(i64),
    Double(f64),
    /// A theta sketch hashes its UTF-8, and an HLL its UTF-16. Neither counts the empty string.
    Text(&'a [u8]),
    /// Text that an HLL hashes as UTF-8 too.
    Utf8(&'a [u8]),
}

/// It takes the kind of what is first added to it. All that follows must be of that kind.
#[derive(Clone, Debug, Default)]
pub struct SketchUnion(State);

#[derive(Clone, Debug, Default)]
enum State {
    #[default]
    Empty,
    Theta(Box<Theta>),
    Hll(Box<HllUnion>),
}

/// The library's union takes only sketches, so values have one of their own.
#[derive(Clone, Debug, Default)]
struct Theta {
    values: Option<ThetaSketch>,
    sketches: Option<ThetaUnion>,
}

impl Theta {
    fn add_value(&mut self, value: impl Hash) {
        let new = || ThetaSketchBuilder::default().lg_k(THETA_LG_SIZE).resize_factor(GROWTH).build();
        self.values.get_or_insert_with(|| new().expect("its size is valid")).update(value);
    }

    fn add_sketch<'a>(&mut self, sketch: impl Into<ThetaSketchView<'a>>) {
        let new = || ThetaUnionBuilder::default().lg_k(THETA_LG_SIZE).resize_factor(GROWTH).build();
        let union = self.sketches.get_or_insert_with(|| new().expect("its size is valid"));
        union.update(sketch).expect("a sketch of another seed is not read");
    }

    fn merge(&mut self, other: &Self) {
        other.values.iter().for_each(|values| self.add_sketch(values));
        other.sketches.iter().for_each(|union| self.add_sketch(&union.to_sketch(false)));
    }

    /// It has the least hashes, and no more than its size.
    fn compact(&self, is_ordered: bool) -> CompactThetaSketch {
        match (&self.values, &self.sketches) {
            (None, Some(union)) => union.to_sketch(is_ordered),
            (Some(few), None) if few.num_retained() <= 1 << THETA_LG_SIZE => few.compact(is_ordered),
            (Some(many), None) => {
                let mut least = many.clone();
                least.trim();
                least.compact(is_ordered)
            }
            (None, None) => ThetaSketchBuilder::default().build().expect("its size is valid").compact(is_ordered),
            (Some(values), Some(union)) => {
                let mut all = Self { values: None, sketches: Some(union.clone()) };
                all.add_sketch(values);
                all.compact(is_ordered)
            }
        }
    }
}

fn empty_hll() -> HllUnion {
    HllUnion::new(HLL_LG_SIZE).expect("its size is valid")
}

/// Without the running estimate that the library keeps, which depends on the order of the values.
fn without_history(union: &HllUnion) -> HllUnion {
    let mut again = union.clone();
    again.update(&union.to_sketch(HllType::Hll8));
    again
}

impl SketchUnion {
    pub fn of_text(kind: SketchKind, text: &[u8]) -> Result<Self, BadSketch> {
        let mut union = Self::default();
        union.add_text(kind, text).map(|()| union)
    }

    fn theta(&mut self) -> &mut Theta {
        if matches!(self.0, State::Empty) {
            self.0 = State::Theta(Box::default());
        }
        let State::Theta(theta) = &mut self.0 else { panic!("united a theta sketch with an HLL") };
        theta
    }

    fn hll(&mut self) -> &mut HllUnion {
        if matches!(self.0, State::Empty) {
            self.0 = State::Hll(Box::new(empty_hll()));
        }
        let State::Hll(union) = &mut self.0 else { panic!("united an HLL with a theta sketch") };
        union
    }

    #[inline]
    fn add_hashable(&mut self, kind: SketchKind, value: impl Hash) {
        match kind {
            SketchKind::Theta => self.theta().add_value(value),
            SketchKind::Hll => self.hll().update_value(value),
        }
    }

    pub fn add(&mut self, kind: SketchKind, item: Item) {
        match item {
            Item::Long(long) => self.add_hashable(kind, long),
            Item::Double(double) => self.add_hashable(kind, canonical_float::from_f64(double)),
            Item::Text([]) | Item::Utf8([]) => {}
            Item::Text(text) if kind == SketchKind::Hll && text.is_ascii() => {
                let mut units = SmallVec::<[[u8; 2]; 64]>::from_elem([0; 2], text.len());
                units.iter_mut().zip(text).for_each(|(unit, byte)| unit[0] = *byte);
                self.add_hashable(kind, raw_bytes::from_slice(units.as_flattened()));
            }
            Item::Text(text) if kind == SketchKind::Hll => {
                let units: SmallVec<[u8; 128]> =
                    String::from_utf8_lossy(text).encode_utf16().flat_map(u16::to_le_bytes).collect();
                self.add_hashable(kind, raw_bytes::from_slice(&units));
            }
            Item::Text(text) | Item::Utf8(text) => self.add_hashable(kind, raw_bytes::from_slice(text)),
        }
    }

    /// Adds a sketch in Base64.
    pub fn add_text(&mut self, kind: SketchKind, text: &[u8]) -> Result<(), BadSketch> {
        self.add_bytes(kind, &kind.decode(text)?)
    }

    /// Adds what [`Self::to_stored`] gave.
    pub fn add_stored(&mut self, bytes: &[u8]) -> Result<(), BadSketch> {
        let kind = match self.0 {
            _ if bytes.is_empty() => return Ok(()),
            State::Empty => SketchKind::of_bytes(bytes).unwrap_or(SketchKind::Theta),
            State::Theta(_) => SketchKind::Theta,
            State::Hll(_) => SketchKind::Hll,
        };
        self.add_bytes(kind, bytes)
    }

    fn add_bytes(&mut self, kind: SketchKind, bytes: &[u8]) -> Result<(), BadSketch> {
        match kind {
            SketchKind::Theta => self.theta().add_sketch(&read_theta(bytes)?),
            SketchKind::Hll => self.hll().update(&read_hll(bytes)?),
        }
        Ok(())
    }

    pub fn merge(&mut self, other: &Self) {
        match &other.0 {
            State::Empty => {}
            _ if matches!(self.0, State::Empty) => self.clone_from(other),
            State::Theta(theirs) => self.theta().merge(theirs),
            State::Hll(theirs) => self.hll().update(&theirs.to_sketch(HllType::Hll8)),
        }
    }

    pub fn estimate(&self) -> f64 {
        match &self.0 {
            State::Empty => 0.0,
            State::Theta(theta) => theta.compact(false).estimate(),
            State::Hll(union) => union.composite_estimate(),
        }
    }

    /// The lower and the upper bound at 1, 2 or 3 standard deviations. `None` for any other number.
    pub fn bounds(&self, deviations: i64) -> Option<[f64; 2]> {
        let at = *[NumStdDev::One, NumStdDev::Two, NumStdDev::Three]
            .get(usize::try_from(deviations).ok()?.checked_sub(1)?)?;
        Some(match &self.0 {
            State::Empty => [0.0; 2],
            State::Theta(theta) => {
                let sketch = theta.compact(false);
                [sketch.lower_bound(at), sketch.upper_bound(at)]
            }
            State::Hll(union) => {
                let union = without_history(union);
                [union.lower_bound(at), union.upper_bound(at)]
            }
        })
    }

    /// Few bytes for a summary or a partial, and none if nothing was added.
    pub fn to_stored(&self) -> Vec<u8> {
        match &self.0 {
            State::Empty => Vec::new(),
            State::Theta(theta) => theta.compact(true).serialize_compressed(),
            State::Hll(union) => hll_bytes(union),
        }
    }

    /// The Base64 of a form that every release of Druid reads.
    pub fn to_text(&self, kind: SketchKind) -> String {
        BASE64_STANDARD.encode(match (&self.0, kind) {
            (State::Theta(theta), _) => theta.compact(true).serialize(),
            (State::Hll(union), _) => hll_bytes(union),
            (State::Empty, SketchKind::Theta) => Theta::default().compact(true).serialize(),
            (State::Empty, SketchKind::Hll) => hll_bytes(&empty_hll()),
        })
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        match &self.0 {
            State::Empty => 0,
            State::Theta(it) => {
                let of_values = it.values.as_ref().map_or(0, ThetaSketch::estimated_size);
                size_of::<Theta>() + of_values + it.sketches.as_ref().map_or(0, ThetaUnion::estimated_size)
            }
            State::Hll(union) => size_of::<HllUnion>() + union.estimated_size(),
        }
    }
}

/// Bytes that do not depend on the order in which the union was built.
fn hll_bytes(union: &HllUnion) -> Vec<u8> {
    let mut bytes = without_history(union).serialize(HllType::Hll4);
    if let header @ ..HEADER_OF_REGISTERS = bytes[0] {
        bytes.as_chunks_mut::<4>().0[usize::from(header)..].sort_unstable();
    }
    bytes
}
