# Offsets count hidden events (open)

**How it showed.** Two tables that differ only in hidden events gave a user with a row filter other `as_of.offsets`.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** All tenants of a table share its log.

**Why it stays.** Withholding the offsets from such users was built, and undone, since it broke more than it hid. They alone tell which
events an answer counts (promise A1), and they are how a tenant's reader waits for what its writer has appended. `promise_under_faults.py`
could no longer judge these answers.

No other number will do. It must be one of the log's own (A15), lie beyond each event that the answer counts, and never be behind
that of an earlier answer (A2), so it counts the hidden events before it. A tenant's writer is told as much with each append.
Only a log for each tenant closes this, which is a table for each.

**Test.** The script, which is expected to fail. `commands/secured.rs` checks that such a user is told the offsets.

**Cost.** None.
