# A skip prevented rebuilds

**How it showed.** After a skip that went back, a lost file from before it could not be rebuilt. Nor could a seal that ended with
a skip, or one whose skipped events had become readable.

**Found by** the search for bugs at 665e1bf.

**Cause.** A tail had one shift for all its entries. A rebuild passed over a gap only if the entry went on after it, and did not
know which events had been skipped.

**Fix.** `Tail::former_logs` keeps the earlier shifts, and a rebuild reads each stretch by its own. It passes over any gap, and
the rows' digest decides. A skip's entry has a cutoff that leaves out all its events.

**Test.** The script, and `a_former_log_is_read_on_...` and `rows_that_end_with_a_skip_...` in
`crates/ingest/tests/one_partition.rs`.

**Cost.** Format 8.
