# A discard took uncounted events after a replay, if clocks differed

**How it showed.** A dry run counted five events that were rejected while the clock was ahead. They were replayed, three others were rejected by the
right clock, and the discard deleted those.

**Found by** a review of the fix for [front_discard_takes_uncounted_events](front_discard_takes_uncounted_events.md).

**Cause.** The bound is a time, and the count corrects it only while the counted events are still there.

**Fix.** From format 8 on, a table dates each file of rejected events after all earlier ones, even those that are gone. So no later commit is
before a dry run's bound, not even one that is made during the discard.

**Test.** The script.

**Cost.** One more field in each table of the catalog. Until an upgrade is finished, only the earlier checks apply.
