# The console's report of a replay left out the deleted rows

**How it showed.** Of three replayed events, a deletion covered two. The console said "Replayed 3 events, which gave 1 row", and not why.

**Found by** a review of the console.

**Cause.** The reply gained the count `deleted` when replays began to apply deletions, and only the command was taught it.

**Fix.** The report gives that count.

**Test.** `testing/bugs/repro/front_console_replay_omits_deleted.py`.

**Cost.** None.
