//! Kafka's batch of records, in version 2 and compressed with LZ4.

use baton_types::Millis;
use bytes::BufMut;
use lz4_flex::frame::{BlockSize, FrameEncoder, FrameInfo};
use std::io::{self, Write};

const VERSION: i8 = 2;
const LZ4: i16 = 3;
/// The length of a key that is absent, -1, as Kafka writes a number.
const NO_KEY: u8 = 1;

pub struct Batch {
    records: Vec<u8>,
    count: i32,
    time: Millis,
}

impl Batch {
    /// Has `push_value` append the value of each of `count` records. All bear the same time.
    pub fn new(count: u64, time: Millis, mut push_value: impl FnMut(u64, &mut String)) -> io::Result<Self> {
        let mut records = FrameEncoder::with_frame_info(FrameInfo::new().block_size(BlockSize::Max64KB), Vec::new());
        let (mut value, mut head, mut length) = (String::new(), Vec::new(), Vec::new());
        for index in 0..count {
            value.clear();
            push_value(index, &mut value);
            // No attributes, and the batch's own time.
            head.clear();
            head.extend([0, 0]);
            put_number(&mut head, index as usize);
            head.push(NO_KEY);
            put_number(&mut head, value.len());
            // The count of its headers.
            value.push('\0');
            length.clear();
            put_number(&mut length, head.len() + value.len());
            [&length, &head, value.as_bytes()].into_iter().try_for_each(|bytes| records.write_all(bytes))?;
        }
        Ok(Self { records: records.finish()?, count: count as i32, time })
    }

    pub(super) fn records(&self) -> &[u8] {
        &self.records
    }

    /// What goes before the records, from a producer that has `sent` so many before them.
    pub(super) fn header(&self, (producer, epoch): (i64, i16), sent: u64) -> Vec<u8> {
        let mut checked = Vec::new();
        checked.put_i16(LZ4);
        checked.put_i32(self.count - 1);
        checked.put_i64(self.time);
        checked.put_i64(self.time);
        checked.put_i64(producer);
        checked.put_i16(epoch);
        checked.put_i32((sent % (1 << 31)) as i32);
        checked.put_i32(self.count);
        let (mut header, first_offset, unknown_leader) = (Vec::new(), 0, -1);
        header.put_i64(first_offset);
        header.put_i32((4 + 1 + 4 + checked.len() + self.records.len()) as i32);
        header.put_i32(unknown_leader);
        header.put_i8(VERSION);
        header.put_u32(crc32c::crc32c_append(crc32c::crc32c(&checked), &self.records));
        header.extend(checked);
        header
    }
}

/// In zigzag form, seven bits to a byte.
fn put_number(to: &mut Vec<u8>, number: usize) {
    let mut rest = number << 1;
    while rest >= 0x80 {
        to.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    to.push(rest as u8);
}
