# One table's summary with a costly key stops compaction and erasure for all tables, and its job goes on after the table is dropped

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/secure_summary_blocks_all_jobs.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
