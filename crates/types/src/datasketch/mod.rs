//! Apache DataSketches' two sketches of distinct values, as Druid makes and stores them. See journal/stored-sketches.md.
//!
//! A column holds a sketch as the Base64 of its bytes. Only bytes that [`SketchKind::check`] has passed get into a column.

mod removal;
mod set;
mod union;

pub use removal::Removal;
pub use set::{SetOperation, theta_operation};
pub use union::{Item, SketchUnion};

use crate::ColumnType;
use base64::prelude::{BASE64_STANDARD, Engine};
use datasketches::{
    hll::{HllSketch, HllUnion},
    theta::CompactThetaSketch,
};
use serde::{Deserialize, Serialize};

/// The most bytes of a sketch that is loaded. That is enough for any HLL, and for a theta sketch of the size 262,144.
const MAX_BYTES: usize = (2 << 20) + 64;
/// The longest Base64 of a [`SketchUnion`], which keeps 16,384 hashes of 8 bytes.
pub const MAX_UNION_TEXT_BYTES: usize = 175_000;
/// A compressed theta sketch with fewer bits an entry would stand for over 2^47 values, and could grow 64 times when it is read.
const LEAST_ENTRY_BITS: u8 = 16;
/// An HLL's seventh byte is its least register, to which the library adds up to 14 without a check. No register is above 63.
const MAX_LEAST_REGISTER: u8 = 48;
/// The first byte of an HLL that keeps a set of its values' hashes.
const HEADER_OF_A_SET: u8 = 3;
/// The serial version of compressed theta sketches.
const COMPRESSED: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SketchKind {
    Theta,
    Hll,
}

/// What is wrong with something that was to be a sketch.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct BadSketch(String);

/// The aggregate that unites values or sketches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sketching {
    pub kind: SketchKind,
    /// Whether its argument is the Base64 of sketches, and not plain values.
    pub of_sketches: bool,
    pub result: SketchResult,
}

/// What is read from a union of sketches. Each is that of an empty sketch if there were no values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SketchResult {
    /// Its Base64.
    Sketch,
    /// Its estimate, as a double.
    Estimate,
    /// Its estimate, as a long.
    Count,
}

impl Sketching {
    /// Its name in SQL, in lower case.
    pub fn name(self) -> &'static str {
        match (self.kind, self.result) {
            (SketchKind::Theta, SketchResult::Sketch) => "ds_theta",
            (SketchKind::Theta, SketchResult::Estimate) => "ds_theta_estimate",
            (SketchKind::Theta, SketchResult::Count) => "ds_theta_count",
            (SketchKind::Hll, SketchResult::Sketch) => "ds_hll",
            (SketchKind::Hll, SketchResult::Estimate) => "ds_hll_estimate",
            (SketchKind::Hll, SketchResult::Count) => "ds_hll_count",
        }
    }
}

impl SketchResult {
    pub const ALL: [Self; 3] = [Self::Sketch, Self::Estimate, Self::Count];

    pub fn stored_type(self) -> ColumnType {
        match self {
            Self::Sketch => ColumnType::String,
            Self::Estimate => ColumnType::Double,
            Self::Count => ColumnType::Long,
        }
    }
}

impl SketchKind {
    pub const ALL: [Self; 2] = [Self::Theta, Self::Hll];

    pub fn column_type(self) -> ColumnType {
        match self {
            Self::Theta => ColumnType::Theta,
            Self::Hll => ColumnType::Hll,
        }
    }

    pub fn name(self) -> &'static str {
        self.column_type().name()
    }

    /// The kind that a sketch's bytes say that they are.
    fn of_bytes(bytes: &[u8]) -> Option<Self> {
        match bytes.get(2)? {
            3 => Some(Self::Theta),
            7 => Some(Self::Hll),
            _ => None,
        }
    }

    /// The long that Druid makes of an estimate.
    pub fn count(self, estimate: f64) -> i64 {
        match self {
            Self::Theta => estimate as i64,
            Self::Hll => estimate.round() as i64,
        }
    }

    /// The text that a column holds for these bytes, if they are a sound sketch of this kind.
    pub fn text_of_bytes(self, bytes: &[u8]) -> Result<String, BadSketch> {
        self.check(bytes).map(|()| BASE64_STANDARD.encode(bytes))
    }

    /// The same for Base64. Druid's SQL exports that with quotes inside the string.
    pub fn checked_text(self, text: &[u8]) -> Result<String, BadSketch> {
        let unquoted = text.strip_prefix(b"\"").and_then(|rest| rest.strip_suffix(b"\"")).unwrap_or(text);
        self.text_of_bytes(&self.decode(unquoted)?)
    }

    fn decode(self, text: &[u8]) -> Result<Vec<u8>, BadSketch> {
        BASE64_STANDARD.decode(text).map_err(|_| self.bad(&self.advice_for_values()))
    }

    fn check(self, bytes: &[u8]) -> Result<(), BadSketch> {
        match self {
            Self::Theta => read_theta(bytes).map(drop),
            Self::Hll => {
                // The sums in its header follow from its registers, and a union with itself computes them anew.
                let sketch = read_hll(bytes)?;
                let mut again = HllUnion::new(sketch.lg_config_k()).expect("a sketch has this size");
                again.update(&sketch);
                again.update(&sketch);
                let (stated, found) = (sketch.composite_estimate(), again.composite_estimate());
                let agrees = found.is_finite() && (stated - found).abs() <= found * 1e-9;
                if agrees { Ok(()) } else { Err(self.bad("its header does not agree with its registers")) }
            }
        }
    }

    fn check_start(self, bytes: &[u8]) -> Result<(), BadSketch> {
        match Self::of_bytes(bytes) {
            _ if bytes.len() > MAX_BYTES => Err(self.bad("it has over 2 MiB")),
            Some(found) if found == self => Ok(()),
            Some(found) => Err(self.bad(&format!("it is of the type {}", found.name()))),
            None => Err(self.bad(&self.advice_for_values())),
        }
    }

    fn advice_for_values(self) -> String {
        let name = self.name().to_uppercase();
        format!("it is not the compact form of Apache DataSketches, or its Base64; TO_{name}(x) makes one of a value")
    }

    fn bad(self, why: &str) -> BadSketch {
        BadSketch(format!("not a sound {} sketch: {why}", self.name()))
    }
}

fn read_theta(bytes: &[u8]) -> Result<CompactThetaSketch, BadSketch> {
    let kind = SketchKind::Theta;
    kind.check_start(bytes)?;
    if matches!(bytes, [_, COMPRESSED, _, bits, ..] if (1..LEAST_ENTRY_BITS).contains(bits)) {
        return Err(kind.bad("its entries have too few bits"));
    }
    CompactThetaSketch::deserialize(bytes).map_err(|error| kind.bad(error.message()))
}

fn read_hll(bytes: &[u8]) -> Result<HllSketch, BadSketch> {
    SketchKind::Hll.check_start(bytes)?;
    if bytes.get(6).is_some_and(|least| *least > MAX_LEAST_REGISTER) {
        return Err(SketchKind::Hll.bad("its registers are too high"));
    }
    // The library makes a set's table as large as the fifth byte says, however few bytes follow.
    if matches!(bytes, [HEADER_OF_A_SET, _, _, _, bits, ..] if u32::from(*bits) > bytes.len().ilog2().max(5)) {
        return Err(SketchKind::Hll.bad("its table is too large for its values"));
    }
    HllSketch::deserialize(bytes).map_err(|error| SketchKind::Hll.bad(error.message()))
}

#[cfg(test)]
mod tests;
