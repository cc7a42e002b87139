# An interval with a lost segment could not be deleted by the command

**How it showed.** `baton table delete --interval` ended with "data is unavailable".

**Found by** the search for bugs at 665e1bf.

**Cause.** Its dry run counts the rows.

**Fix.** The dry run of a deletion, a rollback or `set-clock` gives `rows: null` if rows are missing, and the command asks without a count.

**Test.** `testing/bugs/repro/promise_lost_segment_cannot_be_deleted.py`.

**Cost.** Those dry runs answer 200 where they answered 503.
