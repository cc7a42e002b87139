# `baton produce` said that a stored batch had failed

**How it showed.** A reply was lost, and a busy log forgot the append before its repeat came. The command exited with 1, and sending the batch again counted it twice.

**Found by** a tester of the fixes to the log, from a lead of a test of the core.

**Cause.** The client took each refusal for the final outcome. The log's "too old to tell" says nothing of the first copy.

**Fix.** After a copy whose outcome is unknown, any refusal of an append leaves it unknown (`append_with_retries` in `crates/cli/src/client.rs`).

**Test.** `testing/bugs/repro/front_produce_calls_stored_batch_failed.py`.

**Cost.** None.
