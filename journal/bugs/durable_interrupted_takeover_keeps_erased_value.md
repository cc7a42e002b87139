# A takeover that failed once left a snapshot with erased values

**How it showed.** A takeover failed and was run again. The first attempt's snapshot stayed in deep storage for good, with the value of an erasure.

**Found by** a review of the fix for [durable_takeover_keeps_erased_value_in_old_snapshots](durable_takeover_keeps_erased_value_in_old_snapshots.md).

**Cause.** Each attempt stores a snapshot in a folder of its own before an owner record names that folder, and a trim knew only the owners' folders.

**Fix.** An attempt first writes its record to `cluster/takeovers/`. An owner's trim also deletes the folders of the attempts up to its own generation,
which can no longer succeed.

**Test.** `testing/bugs/repro/durable_interrupted_takeover_keeps_erased_value.py`.

**Cost.** One small file for each attempt. A failed attempt's snapshot goes only after a takeover has succeeded.
