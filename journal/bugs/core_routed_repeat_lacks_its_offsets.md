# Routed repeat lacks its offsets

**How it showed.** With dedupe and many partitions, the repeat of a recent append gets a 200 with an empty list of partitions instead of its first
reply.

**Found by** a later independent test of the core.

**Cause.** By reading: `RoutedReceipts::note` in crates/log/src/builtin/receipts.rs keeps only 262,144 ranges of offsets.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
