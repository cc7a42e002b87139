# A new field for an unstored input of `__time` did not wait for the log

**How it showed.** The unread events were rejected.

**Found by** an independent test of the operator's tools.

**Cause.** `origins_of` looked a formula's inputs up among the stored columns only.

**Fix.** It looks among all declared columns.

**Test.** The script of this name.

**Cost.** Such an update waits for unread events.
