# A replacement that was open during the finish of an upgrade made a replay discard later events

**How it showed.** An event was rejected after a replacement had begun. The upgrade was finished, then the replacement, and a replay left it out.

**Found by** a tester of the operator's tools.

**Cause.** Before format 8 neither a load nor a rejected record has a version, so the replacement seemed to cover all such records.

**Fix.** Its records are held back.

**Test.** `testing/bugs/repro/upgrade_replacement_across_finish_drops_rejected.py`, and `a_replacement_that_began_before_the_upgrade_was_finished_holds_events_back`.

**Cost.** Such events cannot be replayed, only read and discarded.
