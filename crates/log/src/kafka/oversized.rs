//! Inflates a batch that is too large to hold, without the bulk of its oversized values. Such a record is rejected whatever
//! it says, so only its beginning is needed.

use std::io::{self, BufReader, ErrorKind, Read};

/// The most bytes that one batch may inflate to. It is librdkafka's own limit for zstd.
pub const MAX_BATCH_BYTES: u64 = 100_000_000;
/// What is kept of a longer value. It is more than a table takes, so the record is rejected rather than decoded.
pub const KEPT_VALUE_BYTES: u64 = (1 << 20) + 1;

/// Whether the `inflated` bytes of a batch are more than `limit`. It keeps none of them.
pub fn is_larger(inflated: impl Read, limit: u64) -> bool {
    io::copy(&mut inflated.take(limit + 1), &mut io::sink()).is_ok_and(|bytes| bytes > limit)
}

/// The `inflated` records of a batch in Kafka's format 2, with their values cut to [`KEPT_VALUE_BYTES`]. Fails if they are
/// malformed, or too large even so.
pub fn shortened(inflated: impl Read) -> io::Result<Vec<u8>> {
    let (mut inflated, mut batch) = (BufReader::new(inflated), Vec::new());
    while !io::BufRead::fill_buf(&mut inflated)?.is_empty() {
        let length = length_of(read_varint(&mut inflated)?);
        let (mut from, mut record) = (inflated.by_ref().take(length), Vec::new());
        let room = MAX_BATCH_BYTES.saturating_sub(batch.len() as u64);
        // A record has a byte of attributes, its timestamp, its offset, a key, a value and headers.
        copy(&mut from, 1, &mut record, room)?;
        for _ in ["timestamp", "offset"] {
            write_varint(read_varint(&mut from)?, &mut record);
        }
        let key = read_varint(&mut from)?;
        write_varint(key, &mut record);
        copy(&mut from, length_of(key), &mut record, room)?;
        let value = read_varint(&mut from)?;
        let kept = value.min(KEPT_VALUE_BYTES as i64);
        write_varint(kept, &mut record);
        copy(&mut from, length_of(kept), &mut record, room)?;
        pass(&mut from, length_of(value - kept), &mut io::sink())?;
        let headers = from.limit();
        copy(&mut from, headers, &mut record, room)?;
        write_varint(record.len() as i64, &mut batch);
        batch.append(&mut record);
    }
    Ok(batch)
}

/// A key or a value that is absent has the length -1.
fn length_of(stated: i64) -> u64 {
    stated.try_into().unwrap_or(0)
}

fn copy(from: &mut impl Read, bytes: u64, to: &mut Vec<u8>, room: u64) -> io::Result<()> {
    if to.len() as u64 + bytes > room { Err(ErrorKind::OutOfMemory.into()) } else { pass(from, bytes, to) }
}

fn pass(from: &mut impl Read, bytes: u64, to: &mut impl io::Write) -> io::Result<()> {
    if io::copy(&mut from.take(bytes), to)? == bytes { Ok(()) } else { Err(ErrorKind::UnexpectedEof.into()) }
}

fn read_varint(from: &mut impl Read) -> io::Result<i64> {
    let (mut zigzag, mut byte) = (0u64, [0]);
    for shift in (0..u64::BITS).step_by(7) {
        from.read_exact(&mut byte)?;
        zigzag |= u64::from(byte[0] & 0x7f) << shift;
        if byte[0] < 0x80 {
            return Ok((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
        }
    }
    Err(ErrorKind::InvalidData.into())
}

fn write_varint(number: i64, to: &mut Vec<u8>) {
    let mut zigzag = ((number << 1) ^ (number >> 63)) as u64;
    while zigzag >= 0x80 {
        to.push(zigzag as u8 | 0x80);
        zigzag >>= 7;
    }
    to.push(zigzag as u8);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(key: Option<usize>, value: Option<usize>) -> Vec<u8> {
        let mut body = vec![0];
        [-70_000, 3].into_iter().for_each(|number| write_varint(number, &mut body));
        for length in [key, value] {
            write_varint(length.map_or(-1, |length| length as i64), &mut body);
            body.resize(body.len() + length.unwrap_or(0), b'x');
        }
        body.extend(b"\x02\x02h\x02v");
        let mut record = Vec::new();
        write_varint(body.len() as i64, &mut record);
        [record, body].concat()
    }

    #[test]
    fn only_oversized_values_are_cut_and_a_torn_batch_fails() {
        let batch = |long| [record(None, Some(5)), record(Some(300), Some(long)), record(Some(0), None)].concat();
        let kept = KEPT_VALUE_BYTES as usize;
        for long in [0, kept - 1, kept, kept + 1, 3 * kept] {
            let whole = batch(long);
            assert!(shortened(&whole[..]).unwrap() == batch(long.min(kept)));
            for torn in [1, whole.len() / 2, whole.len() - 1] {
                assert!(shortened(&whole[..torn]).is_err());
            }
        }
    }
}
