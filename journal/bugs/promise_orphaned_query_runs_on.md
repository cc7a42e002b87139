# An orphaned query ran on while leaders changed

**How it showed.** A query whose broker had died stayed `running` for as long as no leader lasted a minute.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each leader began the minute again.

**Fix.** The time without a renewal is committed every 10 s, and a renewal resets it.

**Test.** `testing/bugs/repro/promise_orphaned_query_runs_on.py`.

**Cost.** Format 8. Six commits for each lease that lapses. Leaders that last under 10 s still lose their time.
