# A long join ignored its user's CPU limit within a stage

**How it showed.** A user with 0.05 cores took both of a server's for as long as a stage lasted.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The broker paused a long query only between stages.

**Fix.** While the user is overdrawn, the broker keeps a `PauseTasks` call open to each server, which stops the query's workers and starts no new
ones. A paused task swaps out as soon as anybody waits for its memory.

**Test.** The script of this name, and the tests in `server/src/fragments/turns.rs`.

**Cost.** It needs format 10. Speed not measured.
