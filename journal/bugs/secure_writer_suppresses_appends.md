# One writer made another's appends vanish

**How it showed.** Two users with the same producer's name both got 200, and only the first one's events were stored. A user could
also choose the name that another's Idempotency-Key becomes.

**Found by** the search for bugs at 665e1bf.

**Cause.** The log's receipts knew no users.

**Fix.** An append names its user, which is part of the receipt's id. A receipt from before the upgrade has no user. It counts as
a repeat only if the stored batch has the same checksum, and otherwise the append is refused.

**Test.** The script, and `each_user_has_its_own_producers_...` in `crates/log/tests/logs/builtin.rs`.

**Cost.** Format 8: `AppendLog::user`. The names stay shared until the upgrade is finished. A repeat across that moment is refused
if the earlier release has deleted its events.
