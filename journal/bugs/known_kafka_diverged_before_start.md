# New events before a table's start were missed after a divergence

**How it showed.** Kafka's disk was restored to before `start`, and filled again in the same leader epoch. The partition stopped,
and its skip read 100 of 200 new events.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** No record before `start` was read, so nothing told the new ones from those that the table was told to leave out.

**Fix.** With its first events, a partition takes landmarks of the records 1, 4, 16, ... offsets before `start`, and of the first that
Kafka has. If one of them has changed, a skip resumes after the last intact one before it, and the status says that it may read events
from before `start`. If none has, it resumes at `start`.

**Test.** The script, and `a_change_before_the_start_...` in `catalog/src/landmark.rs`.

**Cost.** Format 8. A partition's first checkpoint waits for up to 17 small fetches, for at most 5 s. A skip can go up to four times as
far beyond `start` as the log has diverged, and so store some unwanted events. Until the upgrade is finished, the status only warns.
