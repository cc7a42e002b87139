//! The version of all that is stored or sent, and the one encoding of its structs and enums. See docs/development/formats.md.
//!
//! The encoding is postcard, which has no names or tags, after one byte that names the [`Format`]. A value is written in
//! the oldest format that can express it. So the release before this one can read whatever uses nothing new, and a hash of
//! such a value never changes. Whether something new *may* be written is a separate question, for [`Format::check`].

mod check;

pub use check::NeedsUpgrade;
pub(crate) use check::call_name;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};
use std::{cell::Cell, fmt};

/// The version of all that is stored or sent. Each release that changes any of it has the next number. The default, 0,
/// stands for data that has no number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Format(pub u8);

impl Format {
    /// Before the first release, files and messages were numbered separately, up to 5.
    pub const V0_2: Self = Self(6);
    pub const V0_3: Self = Self(7);
    pub const V0_3_1: Self = Self(8);
    pub const V0_4: Self = Self(9);
    pub const V0_4_1: Self = Self(10);
    pub const V0_5: Self = Self(11);

    /// This build reads every format from the oldest to the newest.
    pub const OLDEST: Self = Self::V0_2;
    pub const NEWEST: Self = Self::V0_5;

    /// The oldest format that a running cluster can have, and whose nodes work together with this build. An older catalog
    /// is raised to it before any role uses it (`coordinator/src/upgrade.rs`).
    pub const PREVIOUS: Self = Self::V0_3_1;

    pub fn readable(self) -> Result<Self, FormatError> {
        match self {
            _ if self < Self::OLDEST => Err(FormatError::TooOld),
            _ if self > Self::NEWEST => Err(FormatError::TooNew(self)),
            _ => Ok(self),
        }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The version of this build.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Why an encoded value cannot be read.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum FormatError {
    #[error("it was written before Baton 0.2, and no release reads that; load the data into a new cluster")]
    TooOld,
    #[error(
        "it has format {0}, and Baton {RELEASE} reads formats up to {newest}; run a newer release (docs/guides/upgrading.md)",
        newest = Format::NEWEST
    )]
    TooNew(Format),
    #[error("it cannot be decoded: {0}")]
    Malformed(postcard::Error),
}

thread_local! {
    /// The format of the value that this thread is encoding or decoding. Serde has no other way to tell a field.
    static CURRENT: Cell<Format> = const { Cell::new(Format::NEWEST) };
}

/// The format of the value that this thread is encoding, decoding or checking.
pub(crate) fn current() -> Format {
    CURRENT.get()
}

/// Runs `work` with [`CURRENT`] set to `format`.
fn within<T>(format: Format, work: impl FnOnce() -> T) -> T {
    struct Restore(Format);
    impl Drop for Restore {
        fn drop(&mut self) {
            CURRENT.set(self.0);
        }
    }
    let _restore = Restore(CURRENT.replace(format));
    work()
}

/// Encodes `value` in the oldest format that has all the fields which it uses, after one byte with that format's
/// number.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_at_least(Format::OLDEST, value)
}

/// As [`encode`], for what no node may read unless it knows `least`.
pub fn encode_at_least(least: Format, value: &impl Serialize) -> Vec<u8> {
    let encode_in = |format| within(Format(format), || postcard::to_extend(value, vec![format]).ok());
    (least.0..=Format::NEWEST.0).find_map(encode_in).expect("the newest format has every field")
}

/// The value in exactly this format, for a reader that knows which it is. `None` if it uses a later field.
pub fn encode_body(format: Format, value: &impl Serialize) -> Option<Vec<u8>> {
    within(format, || postcard::to_extend(value, Vec::new()).ok())
}

/// Decodes what [`encode`] wrote, in any format that this build reads.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    let (format, body) =
        bytes.split_first().ok_or(FormatError::Malformed(postcard::Error::DeserializeUnexpectedEnd))?;
    decode_body(Format(*format), body)
}

/// As [`decode`], for a file that keeps the first byte of [`encode`] elsewhere.
pub fn decode_body<T: DeserializeOwned>(format: Format, body: &[u8]) -> Result<T, FormatError> {
    within(format.readable()?, || postcard::from_bytes(body).map_err(FormatError::Malformed))
}

/// About the memory that `value` takes, counting what it shares with others. Its encoding can be ten times smaller.
pub fn memory_bytes(value: &impl Serialize) -> usize {
    /// Postcard writes each number, length and variant as one slice, and each takes a word or two in memory.
    const SLICE_BYTES: usize = 16;
    struct Count(usize);
    impl postcard::ser_flavors::Flavor for Count {
        type Output = usize;

        fn try_extend(&mut self, slice: &[u8]) -> postcard::Result<()> {
            self.0 += slice.len().max(SLICE_BYTES);
            Ok(())
        }

        fn try_push(&mut self, _: u8) -> postcard::Result<()> {
            self.0 += 1;
            Ok(())
        }

        fn finalize(self) -> postcard::Result<usize> {
            Ok(self.0)
        }
    }
    postcard::serialize_with_flavor(value, Count(0)).expect("the newest format has every field")
}

/// An id that is the same for equal values in every release.
pub fn stable_hash(value: &impl Serialize) -> u64 {
    let encoded = encode(value);
    // A later format has more fields, so the same bytes could mean another value there.
    xxhash_rust::xxh3::xxh3_64_with_seed(&encoded[1..], (encoded[0] - Format::OLDEST.0).into())
}

/// With `#[serde(with = "...")]`, marks a field that a later format has added. Earlier formats leave it out and read it as
/// its default, so the default must mean what its absence meant.
pub struct Since<const FORMAT: u8>;

pub type Since0_3 = Since<{ Format::V0_3.0 }>;
pub type Since0_3_1 = Since<{ Format::V0_3_1.0 }>;
pub type Since0_4 = Since<{ Format::V0_4.0 }>;
pub type Since0_4_1 = Since<{ Format::V0_4_1.0 }>;
pub type Since0_5 = Since<{ Format::V0_5.0 }>;

impl<const FORMAT: u8> Since<FORMAT> {
    pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() || CURRENT.get().0 >= FORMAT {
            value.serialize(to)
        } else if *value == T::default() {
            // This takes no bytes.
            to.serialize_unit()
        } else {
            Err(serde::ser::Error::custom("a field"))
        }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        if from.is_human_readable() || CURRENT.get().0 >= FORMAT { T::deserialize(from) } else { Ok(T::default()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEXT: u8 = Format::NEWEST.0 + 1;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Grown {
        first: u8,
        #[serde(with = "Since::<NEXT>")]
        added: Option<u8>,
        last: u8,
    }

    #[test]
    fn an_added_field_takes_no_bytes_until_it_is_used_and_is_never_dropped() {
        let (unused, used) = (Grown { first: 1, added: None, last: 2 }, Grown { first: 1, added: Some(9), last: 2 });
        assert_eq!(encode(&unused), encode(&(1u8, 2u8)));
        assert_eq!(decode(&encode(&(1u8, 2u8))), Ok(unused));
        assert!(postcard::to_stdvec(&used).is_err());
        let in_next = within(Format(NEXT), || postcard::to_stdvec(&used).unwrap());
        assert_eq!(within(Format(NEXT), || postcard::from_bytes(&in_next)), Ok(used));
    }

    #[test]
    fn other_formats_are_refused_by_name() {
        assert_eq!(decode::<u8>(&[3, 0]), Err(FormatError::TooOld));
        assert_eq!(decode::<u8>(&[NEXT, 0]), Err(FormatError::TooNew(Format(NEXT))));
    }
}
