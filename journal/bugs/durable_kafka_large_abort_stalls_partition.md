# A large aborted transaction stalled its partition

**How it showed.** After some gigabytes of aborted records, no later event was read.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each new consumer verifies the log from the last record on. Aborted records give no items, so that check gave up after
3 s, every time.

**Fix.** The check waits for as long as its own client receives batches. A reader keeps its own client while its last record lies
far back, so that it does not repeat the check when it falls quiet.

**Test.** The script.

**Cost.** Such a partition keeps a client until its next event. Each new connection still reads the aborted records again.
