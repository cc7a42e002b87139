# A routed repeat lacked its offsets

**How it showed.** With 256 partitions, the repeat of a recent append got a 200 with an empty list of partitions.

**Found by** a later independent test of the core.

**Cause.** The log kept only 262,144 ranges of offsets, at 24 bytes each.

**Fix.** Older ranges are packed, to under a byte each, and stay for 131,072 appends (`packed_ranges.rs`). Finding them in the index again would need
no memory, but batches are released after two minutes.

**Test.** The script of this name, and the tests in `packed_ranges.rs` and `receipts.rs`.

**Cost.** By calculation, up to 30 MB in the log's memory and snapshots if all appends reach 256 partitions, and 16 times that with 4,096. It needs
format 10.
