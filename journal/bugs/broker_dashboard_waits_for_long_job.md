# A dashboard's query waited for an asynchronous query's job, until past its deadline

**How it showed.** A window function that takes 0.2 s alone got `deadline` beside one asynchronous join, on a broker of 1 GiB.

**Found by** a review of the fix for [broker_long_query_is_preempted_for_ever](broker_long_query_is_preempted_for_ever.md).

**Cause.** A job in a borrowed slot had only the part of that slot's memory which the paused job left. If that was too little, it waited until
the long job could be killed, although the other slots' memory was unused.

**Fix.** The borrower has a whole slot's limit. It is stopped only if it goes beyond what the paused job leaves while all workers together
hold more than their budget. A query that is too large for any slot now fails at once, and no longer has the long job killed.

**Test.** The script.

**Cost.** The sum is read every 10 ms, so the workers can pass their budget for that long. If the two jobs do not fit in the whole budget, the
dashboard still waits. Killing the long job each time would instead keep that from ever ending.
