# A PostgreSQL client that kept sending messages held its cursors' memory for good

**How it showed.** Sessions filled the memory for requests with cursors, and then sent only `Sync`, `SELECT 1` or `FETCH 1`. Every large query got 429.

**Found by** a review of the fix for [idle_cursors_hold_memory](idle_cursors_hold_memory.md).

**Cause.** Any message began the session's minute of grace anew.

**Fix.** Each portal and prepared statement has its own time of last use. A portal is used when it has given another 256 KiB, and a statement when it
is bound. A session is closed if over 256 KiB have been unused for a minute and a request is then refused memory.

**Test.** The script, and `messages_keep_a_session_only_if_they_use_what_it_holds`.

**Cost.** On a broker that is short of memory, a busy session can be closed for a cursor that it reads at under 256 KiB a minute, or for that much
text in statements that it no longer uses. A client that keeps declaring new cursors can still fill the memory, as one that keeps sending large queries can.
