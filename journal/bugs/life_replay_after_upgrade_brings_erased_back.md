# A replay after an upgrade brought back rows that had been removed before it

**How it showed.** A day that had been replaced under 0.3.0 counted twice after the upgrade and a replay.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Such a replacement leaves no trace once its tombstone has gone, and a deletion none after 16,384 changes.

**Fix.** Events from before format 8 are replayed without a confirmation only if the table's changes show that nothing but appends followed
them. What was removed is not recorded anywhere, so it cannot be applied.

**Test.** `testing/bugs/repro/life_replay_after_upgrade_brings_erased_back.py`.

**Cost.** A new refusal, which `--yes` lifts. The console cannot confirm it.
