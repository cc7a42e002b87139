# Idempotency keys made the log forget producers

**How it showed.** After half a million appends with keys, an old sequence was appended again.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each key is a producer, and all shared one bounded list of highest sequences.

**Fix.** Brokers tell the log which producers a client has named, and those have a list of their own, of at least 524,288. Sparing only
sequences above 0 would have needed no new field, but would forget a producer's first append.

**Test.** The script of this name, and a test in `receipts.rs`.

**Cost.** At worst about 70 MB more in the log, by calculation. It needs format 10.
