//! The primitives with which partials and sketches are encoded: varints, and arrays of integers that are narrowed to
//! the fewest whole bytes that hold their range.

use baton_segment::vectorized;

/// The error for bytes that are not a valid encoding of the expected partial or sketch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the partial aggregate is damaged, or belongs to another scan")]
pub struct Malformed;

impl Malformed {
    pub(crate) fn unless(holds: bool) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(Self) }
    }
}

/// Appends encoded values to a buffer.
#[derive(Default)]
pub(crate) struct Writer(pub Vec<u8>);

impl Writer {
    /// Writes a varint.
    pub fn number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.0.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.0.push(number as u8);
    }

    pub fn bytes(&mut self, bytes: &[u8]) {
        self.number(bytes.len() as u64);
        self.0.extend_from_slice(bytes);
    }

    /// Appends the checksum of all bytes from `start` on. Every partial ends with one.
    pub fn checksum_from(&mut self, start: usize) {
        let checksum = xxhash_rust::xxh3::xxh3_64(&self.0[start..]);
        self.0.extend(checksum.to_le_bytes());
    }

    /// Writes an array of integers: their count and, unless that is 0, their minimum, a width in bytes, and each
    /// integer less the minimum.
    pub fn words(&mut self, words: impl ExactSizeIterator<Item = i64> + Clone) {
        self.number(words.len() as u64);
        if words.len() == 0 {
            return;
        }
        let bounds = |(min, max): (i64, i64), it: i64| (min.min(it), max.max(it));
        let (min, max) = vectorized(
            #[inline(always)]
            || words.clone().fold((i64::MAX, i64::MIN), bounds),
        );
        self.number(min as u64);
        let offsets = words.map(move |word| word.wrapping_sub(min) as u64);
        match max.abs_diff(min) {
            0..=0xff => self.narrowed::<1>(offsets),
            0x100..=0xffff => self.narrowed::<2>(offsets),
            0x1_0000..=0xffff_ffff => self.narrowed::<4>(offsets),
            _ => self.narrowed::<8>(offsets),
        }
    }

    /// Writes `word(place)` for each of `places`, as [`Self::words`] does, but calls `word` only once for each.
    pub fn words_at(&mut self, places: &[u32], word: impl Fn(u32) -> i64) {
        let words: Vec<_> = places.iter().map(|&place| word(place)).collect();
        self.words(words.iter().copied());
    }

    fn narrowed<const WIDTH: usize>(&mut self, offsets: impl ExactSizeIterator<Item = u64>) {
        self.0.push(WIDTH as u8);
        let start = self.0.len();
        self.0.resize(start + offsets.len() * WIDTH, 0);
        let places = self.0[start..].as_chunks_mut::<WIDTH>().0;
        vectorized(
            #[inline(always)]
            move || places.iter_mut().zip(offsets).for_each(|(to, it)| to.copy_from_slice(&it.to_le_bytes()[..WIDTH])),
        );
    }
}

/// Decodes what a [`Writer`] wrote. The bytes are not trusted: a reader never allocates more than eight times what is
/// left to read.
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// A reader of bytes that end with their checksum, if that is right.
    pub fn checked(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (bytes, checksum) = bytes.split_last_chunk().ok_or(Malformed)?;
        Malformed::unless(xxhash_rust::xxh3::xxh3_64(bytes) == u64::from_le_bytes(*checksum))?;
        Ok(Self(bytes))
    }

    pub fn take(&mut self, count: u64) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..usize::try_from(count).map_err(|_| Malformed)?).ok_or(Malformed)
    }

    pub fn number(&mut self) -> Result<u64, Malformed> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = *self.0.split_off_first().ok_or(Malformed)?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(Malformed)
    }

    pub fn bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let count = self.number()?;
        self.take(count)
    }

    /// Reads an array that [`Writer::words`] wrote, without decoding its integers yet.
    pub fn array(&mut self) -> Result<Array<'a>, Malformed> {
        let count = self.number()?;
        let (min, width) = if count == 0 { (0, 1) } else { (self.number()? as i64, self.number()?) };
        Malformed::unless(matches!(width, 1 | 2 | 4 | 8))?;
        Ok(Array { bytes: self.take(count.checked_mul(width).ok_or(Malformed)?)?, min, width: width as usize })
    }

    pub fn words(&mut self) -> Result<Vec<i64>, Malformed> {
        let array = self.array()?;
        let mut words = vec![0; array.len()];
        array.copy_to(&mut words, |to, word| *to = word);
        Ok(words)
    }

    pub fn end(self) -> Result<(), Malformed> {
        Malformed::unless(self.0.is_empty())
    }
}

/// An encoded array of integers, each of which takes `width` bytes and counts from `min`.
pub(crate) struct Array<'a> {
    bytes: &'a [u8],
    min: i64,
    width: usize,
}

impl Array<'_> {
    pub fn len(&self) -> usize {
        self.bytes.len() / self.width
    }

    pub fn copy_to<T>(&self, to: &mut [T], put: impl FnMut(&mut T, i64)) {
        match self.width {
            1 => self.widen::<1, T>(to, put),
            2 => self.widen::<2, T>(to, put),
            4 => self.widen::<4, T>(to, put),
            _ => self.widen::<8, T>(to, put),
        }
    }

    fn widen<const WIDTH: usize, T>(&self, to: &mut [T], mut put: impl FnMut(&mut T, i64)) {
        let (narrow, min) = (self.bytes.as_chunks::<WIDTH>().0, self.min);
        vectorized(
            #[inline(always)]
            move || {
                for (to, narrow) in to.iter_mut().zip(narrow) {
                    let mut wide = [0; 8];
                    wide[..WIDTH].copy_from_slice(narrow);
                    put(to, i64::from_le_bytes(wide).wrapping_add(min));
                }
            },
        );
    }
}
