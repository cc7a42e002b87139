# A segment without a good copy kept its restarted holders at /ready 503

**How it showed.** With the file gone from deep storage and from both holders, they stayed `catching_up` after a restart, so a rolling restart would never end.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A server was ready only when it had every segment that the catalog gave it.

**Fix.** A segment does not count if loading it has failed and no other holder has it. While another holder has the last copy, the server still is not ready.

**Test.** `a_segment_without_any_good_copy_...` in `coordinator/tests/cluster`.

**Cost.** None.
