//! Slices as they are sent to their holders: compressed with LZ4.
//!
//! A slice has few rows, so nearly half of it is its dictionaries, which it stores plainly for the sake of refreshes. See
//! journal/bytes-of-an-event.md.

use baton_segment::{Error, Segment};
use bytes::Bytes;
use lz4_flex::block::{compress_prepend_size, decompress_size_prepended, uncompressed_size};

/// LZ4 cannot make bytes smaller by more than this factor.
const MOST_RATIO: usize = 255;

pub fn compress_slice(slice: &Segment) -> Bytes {
    compress_prepend_size(slice.bytes()).into_boxed_slice().into()
}

/// The bytes of the slice's segment, which the caller must check.
pub fn decompress_slice(bytes: &[u8]) -> Result<Bytes, Error> {
    let damaged = |error: lz4_flex::block::DecompressError| Error::Corrupt(error.to_string());
    if uncompressed_size(bytes).map_err(damaged)?.0 > MOST_RATIO * bytes.len() {
        return Err(Error::Corrupt("its size is impossible".into()));
    }
    Ok(decompress_size_prepended(bytes).map_err(damaged)?.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_are_cut_off_or_claim_too_much_are_refused() {
        let text = "campaign-1".repeat(1_000);
        let sent = compress_prepend_size(text.as_bytes());
        assert_eq!(decompress_slice(&sent).unwrap(), text);
        assert!((0..sent.len()).all(|length| !decompress_slice(&sent[..length]).is_ok_and(|it| it == text)));
        assert!(decompress_slice(&[&[0xff; 4], &sent[4..]].concat()).is_err());
    }
}
