//! Bounds what librdkafka inflates. A fetch is limited in compressed bytes, and the library inflates all of a reply at once.
//!
//! It has no setting for this, so the linker sends its calls of the decompressors here (see `build.rs`). Once a reply has
//! inflated to [`REPLY_BYTES`], its further batches are refused. librdkafka then reports a failed decompression, and fetches
//! them again. Snappy needs no bound, since it expands only about twenty times.
//!
//! The library also limits a partition's queue by its records' values alone, though they keep their keys and headers in memory
//! too. So its call that makes a queue's entry comes here as well, and the entry is made to count for those.
//! Its call that wraps an inflated batch comes here so that a large one keeps its [`Slot`] until it is freed.

use super::{
    large_batches::{LargeBatches, Slot},
    oversized::{self, MAX_BATCH_BYTES},
};
use parking_lot::Mutex;
use rdkafka::{
    bindings::{rd_kafka_mem_calloc, rd_kafka_mem_free, rd_kafka_mem_malloc, rd_kafka_message_t},
    types::RDKafkaRespErr,
};
use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    ffi::{c_int, c_void},
    io::{self, Read},
    ptr, slice,
    sync::{Arc, atomic::Ordering::SeqCst},
};

/// What a reply may inflate to before its last batch, which is half of a turn's memory (see `prefetch.rs`).
const REPLY_BYTES: usize = 8 << 20;
/// A batch that inflates beyond this is too large for an ordinary turn.
const LARGE_BYTES: usize = 12 << 20;
/// How many times their size gzip and lz4 can expand to.
const GZIP_EXPANSION: u64 = 1_032;
const LZ4_EXPANSION: u64 = 255;

/// The slots of the batches above [`LARGE_BYTES`], by the addresses of their inflated bytes.
static LARGE: Mutex<BTreeMap<usize, Slot>> = Mutex::new(BTreeMap::new());

thread_local! {
    /// The large batches of this thread's client, if that is one of ours.
    static CLIENT: RefCell<Option<Arc<LargeBatches>>> = const { RefCell::new(None) };
    /// What the reply that this thread is parsing may still inflate to. Threads of other clients than ours have no bound.
    static ALLOWANCE: Cell<usize> = const { Cell::new(usize::MAX) };
    /// The bytes of that reply and of its inflated batches that no entry of a queue has counted yet.
    static UNCOUNTED: Cell<usize> = const { Cell::new(0) };
    /// What earlier replies have left uncounted, which the next entry counts. A record's headers are not known sooner.
    static CARRIED: Cell<usize> = const { Cell::new(0) };
}

/// Says that this thread is about to parse a reply, which has so many bytes of `records`.
pub fn begin_reply(records: usize, client: Arc<LargeBatches>) {
    CLIENT.set(Some(client));
    ALLOWANCE.set(REPLY_BYTES);
    // More than fills any queue would make no difference.
    CARRIED.set((CARRIED.get() + UNCOUNTED.replace(records)).min(REPLY_BYTES));
}

/// An inflated batch, in memory that librdkafka frees.
struct Inflated {
    bytes: *mut c_void,
    len: usize,
}

impl Inflated {
    fn copy_of(batch: &[u8]) -> Self {
        // SAFETY: librdkafka's allocator does not return unless it has the memory.
        unsafe {
            let bytes = rd_kafka_mem_malloc(ptr::null_mut(), batch.len().max(1));
            ptr::copy_nonoverlapping(batch.as_ptr(), bytes.cast(), batch.len());
            Self { bytes, len: batch.len() }
        }
    }

    /// Reads the `stream` once for its length, and once for its bytes.
    fn from_stream<R: Read>(stream: impl Fn() -> io::Result<R>) -> io::Result<Self> {
        let len = io::copy(&mut stream()?, &mut io::sink())? as usize;
        let mut again = stream()?;
        // SAFETY: librdkafka's allocator does not return unless it has the memory, which it has zeroed.
        unsafe {
            let bytes = rd_kafka_mem_calloc(ptr::null_mut(), len.max(1), 1);
            let read = again.read_exact(slice::from_raw_parts_mut(bytes.cast(), len));
            read.inspect_err(|_| rd_kafka_mem_free(ptr::null_mut(), bytes)).map(|()| Self { bytes, len })
        }
    }

    /// Calls a decompressor that has this pair for its results.
    fn by(decompress: impl FnOnce(*mut *mut c_void, *mut usize) -> RDKafkaRespErr) -> Option<Self> {
        let mut inflated = Self { bytes: ptr::null_mut(), len: 0 };
        let code = decompress(&raw mut inflated.bytes, &raw mut inflated.len);
        (code == RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR).then_some(inflated)
    }

    /// Gives a decompressor's results.
    ///
    /// # Safety
    /// Both pointers can be written to.
    unsafe fn give(inflated: Option<Self>, bytes: *mut *mut c_void, len: *mut usize) -> RDKafkaRespErr {
        let Some(inflated) = inflated else { return RDKafkaRespErr::RD_KAFKA_RESP_ERR__BAD_COMPRESSION };
        // SAFETY: as above.
        unsafe { (*bytes, *len) = (inflated.bytes, inflated.len) };
        RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR
    }
}

/// Inflates a batch if its reply has room: `whole` if it can, and otherwise from a `stream` without its oversized values.
/// It can inflate to `most_bytes`.
fn inflate<R: Read>(
    most_bytes: u64,
    whole: impl FnOnce() -> Option<Inflated>,
    stream: impl Fn() -> io::Result<R>,
) -> Option<Inflated> {
    if ALLOWANCE.get() == 0 {
        return None;
    }
    let (client, mut slot) = (CLIENT.with_borrow(Option::clone), None);
    if let Some(client) = client.as_ref().filter(|_| most_bytes > LARGE_BYTES as u64) {
        // Measuring a batch costs as much as inflating it, so that is done only if no slot is free.
        slot = Slot::if_free();
        if slot.is_none() && stream().is_ok_and(|stream| oversized::is_larger(stream, LARGE_BYTES as u64)) {
            slot = Slot::after_wait();
            if slot.is_none() {
                client.were_met.store(true, SeqCst);
                client.postponed.fetch_add(1, SeqCst);
                ALLOWANCE.set(0);
                return None;
            }
        }
    }
    let is_too_large =
        most_bytes > MAX_BATCH_BYTES && stream().is_ok_and(|it| oversized::is_larger(it, MAX_BATCH_BYTES));
    let whole = if is_too_large { None } else { whole() };
    let inflated = whole.or_else(|| Some(Inflated::copy_of(&stream().and_then(oversized::shortened).ok()?)))?;
    ALLOWANCE.set(ALLOWANCE.get().saturating_sub(inflated.len));
    UNCOUNTED.set(UNCOUNTED.get().saturating_add(inflated.len));
    if let Some((slot, client)) = slot.zip(client).filter(|_| inflated.len > LARGE_BYTES) {
        client.were_met.store(true, SeqCst);
        LARGE.lock().insert(inflated.bytes.addr(), slot);
    }
    Some(inflated)
}

type Free = Option<unsafe extern "C" fn(*mut c_void)>;

unsafe extern "C" fn free_large(bytes: *mut c_void) {
    let _slot = LARGE.lock().remove(&bytes.addr());
    // SAFETY: the bytes are from librdkafka's allocator, and it is done with them.
    unsafe { rd_kafka_mem_free(ptr::null_mut(), bytes) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_buf_new_shadow(bytes: *const c_void, len: usize, free: Free) -> *mut c_void {
    let has_slot = len > LARGE_BYTES && free.is_some() && LARGE.lock().contains_key(&bytes.addr());
    // SAFETY: the arguments are those that librdkafka has for its own function, and `free_large` frees as `free` would.
    unsafe { __real_rd_kafka_buf_new_shadow(bytes, len, if has_slot { Some(free_large) } else { free }) }
}

/// librdkafka's `rd_kafka_fetch_pos_t`.
#[repr(C)]
struct FetchPosition {
    offset: i64,
    leader_epoch: i32,
    is_validated: u8,
}

unsafe extern "C" {
    fn __real_rd_kafka_buf_new_shadow(bytes: *const c_void, len: usize, free: Free) -> *mut c_void;
    fn __real_rd_kafka_op_new_fetch_msg(
        message: *mut *mut rd_kafka_message_t,
        partition: *mut c_void,
        version: i32,
        buffer: *mut c_void,
        position: FetchPosition,
        key_len: usize,
        key: *const c_void,
        value_len: usize,
        value: *const c_void,
    ) -> *mut c_void;
    fn __real_rd_kafka_lz4_decompress(
        broker: *mut c_void,
        has_proper_checksum: c_int,
        offset: i64,
        batch: *mut u8,
        len: usize,
        inflated: *mut *mut c_void,
        inflated_len: *mut usize,
    ) -> RDKafkaRespErr;
    fn __real_rd_kafka_zstd_decompress(
        broker: *mut c_void,
        batch: *mut u8,
        len: usize,
        inflated: *mut *mut c_void,
        inflated_len: *mut usize,
    ) -> RDKafkaRespErr;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_gz_decompress(batch: *const u8, len: c_int, inflated_len: *mut u64) -> *mut c_void {
    // SAFETY: the arguments are those that librdkafka has for its own function.
    unsafe {
        let stream = || Ok(flate2::bufread::GzDecoder::new(slice::from_raw_parts(batch, len as usize)));
        // librdkafka's own decompressor never returns from a batch that ends too soon.
        let whole = || Inflated::from_stream(stream).ok();
        let Some(inflated) = inflate(len as u64 * GZIP_EXPANSION, whole, stream) else { return ptr::null_mut() };
        *inflated_len = inflated.len as u64;
        inflated.bytes
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_lz4_decompress(
    broker: *mut c_void,
    has_proper_checksum: c_int,
    offset: i64,
    batch: *mut u8,
    len: usize,
    inflated: *mut *mut c_void,
    inflated_len: *mut usize,
) -> RDKafkaRespErr {
    // SAFETY: the arguments are those that librdkafka has for its own function. It may write to the batch, but no stream
    // is alive then.
    unsafe {
        let real =
            |to, to_len| __real_rd_kafka_lz4_decompress(broker, has_proper_checksum, offset, batch, len, to, to_len);
        let stream = || Ok(lz4_flex::frame::FrameDecoder::new(slice::from_raw_parts(batch, len)));
        Inflated::give(inflate(len as u64 * LZ4_EXPANSION, || Inflated::by(real), stream), inflated, inflated_len)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_zstd_decompress(
    broker: *mut c_void,
    batch: *mut u8,
    len: usize,
    inflated: *mut *mut c_void,
    inflated_len: *mut usize,
) -> RDKafkaRespErr {
    // SAFETY: the arguments are those that librdkafka has for its own function.
    unsafe {
        let real = |to, to_len| __real_rd_kafka_zstd_decompress(broker, batch, len, to, to_len);
        let stream = || zstd::Decoder::with_buffer(slice::from_raw_parts(batch, len));
        // This decompressor fails by itself beyond the limit.
        Inflated::give(inflate(MAX_BATCH_BYTES, || Inflated::by(real), stream), inflated, inflated_len)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_op_new_fetch_msg(
    message: *mut *mut rd_kafka_message_t,
    partition: *mut c_void,
    version: i32,
    buffer: *mut c_void,
    position: FetchPosition,
    key_len: usize,
    key: *const c_void,
    value_len: usize,
    value: *const c_void,
) -> *mut c_void {
    UNCOUNTED.set(UNCOUNTED.get().saturating_sub(key_len + value_len));
    let counted = key_len + value_len + CARRIED.take();
    // SAFETY: the arguments are those that librdkafka has for its own function, which only stores the value's length: as the
    // entry's size, and in the message. Nobody else has the message before its length is put right.
    unsafe {
        let entry = __real_rd_kafka_op_new_fetch_msg(
            message, partition, version, buffer, position, key_len, key, counted, value,
        );
        (**message).len = value_len;
        entry
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_in_gzip_that_ends_too_soon_fails() {
        let (records, mut batch) = (Vec::from_iter((0..100_000u32).map(|n| (n % 251) as u8)), Vec::new());
        flate2::bufread::GzEncoder::new(&records[..], flate2::Compression::fast()).read_to_end(&mut batch).unwrap();
        for kept in [1, 10, batch.len() / 2, batch.len() - 1, batch.len()] {
            let mut len = 0;
            // SAFETY: the batch has that many bytes, and the result has `len`.
            unsafe {
                let bytes = __wrap_rd_gz_decompress(batch.as_ptr(), kept as c_int, &raw mut len);
                let inflated = (!bytes.is_null()).then(|| slice::from_raw_parts(bytes.cast::<u8>(), len as usize));
                assert!(inflated == (kept == batch.len()).then_some(&records[..]), "{kept}");
                rd_kafka_mem_free(ptr::null_mut(), bytes);
            }
        }
    }
}
