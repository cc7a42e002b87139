# Offsets counted hidden events

**How it showed.** Two tables that differ only in hidden events gave a user with a row filter other `as_of.offsets`.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** All tenants of a table share its log. Any number that lies beyond each counted event also counts the hidden ones before it.

**Fix.** Such a user gets no entry for the table in `as_of.offsets`, and a 403 from `/offsets`. This had been built once and undone, because
a tenant's reader could then not wait for what its writer had appended, and `promise_under_faults.py` could not judge its answers.
A reader now sends `max_lag_ms: 0` ([freshness](../freshness.md)), and the judge takes each version's offsets from an admin who polls.

**Test.** The script, and `commands/secured.rs`.

**Cost.** A program that read the offsets under a row filter must change.
