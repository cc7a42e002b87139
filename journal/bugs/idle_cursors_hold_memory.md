# Idle PostgreSQL cursors held the memory for requests for good

**How it showed.** With 24 idle cursors of 5 MB each on a broker of 1 GiB, every query with a result of that size got 429 for as
long as we waited, 100 s.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A cursor holds its whole result, and nothing ended an idle session.

**Fix.** A session whose portals and statements hold over 256 KiB is closed with an error once it has been idle for a minute and
another request is refused memory. For a client that keeps sending, see `secure_pg_sync_keeps_cursors`.

**Test.** `an_idle_session_ends_only_if_it_holds_much_and_others_are_refused`.

**Cost.** A slow reader of a cursor can lose its session on a broker that is short of memory.
