# A restore needed a skip for each append

**How it showed.** After a restore, a partition stopped once for each append that the log had deleted.

**Found by** the search for bugs at 665e1bf.

**Cause.** The log's snapshot listed batches whose files were gone, and each was a loss of its own.

**Fix.** A loss reaches to the next batch whose file exists.

**Test.** The script, and `one_loss_reaches_over_...` in `crates/log/tests/logs/builtin.rs`.

**Cost.** None.
