# A backlog of seals delays reading after a long outage (open)

**How it showed.** In the simulation's seed 983188, an event that was logged during the faults was still unseen 15.7 s after their end. No answer was wrong.

**Found by** the run of fresh seeds at 6f6ac6a. At a46660e the same seed takes another course, and passes.

**Cause.** Not traced in the code. The partition had saved 1,700 events more than it had sealed. It sealed those in steps of a few events, with a handoff
after each, and saved nothing new until it had caught up, 19 s after the faults.

**Why it stays.** No fix was tried. It was found too late to change ingestion and test that under faults.

**Test.** `testing/bugs/repro/known_backlog_of_seals_delays_reading.py`, which is expected to fail.

**Cost.** None.
