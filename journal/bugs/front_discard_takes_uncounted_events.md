# A discard with `before` alone took events that its dry run had not counted

**How it showed.** A dry run counted one event, which was rejected while the clock was a minute ahead. Five more were rejected by the
right clock, and a discard that sent only `before` deleted all six. No release had this parameter.

**Found by** a review of the fix for [front_discard_trusts_clocks](front_discard_trusts_clocks.md).

**Cause.** The bound is a time, and only `events` corrected it for a slower clock.

**Fix.** Without `events`, a discard goes ahead only if the last file that it would take is the one that the dry run made its bound
from, since all files before that one are older commits. Otherwise it gets `conflict`.

**Test.** The script, and `a_discard_spares_the_events_that_were_rejected_after_its_dry_run`.

**Cost.** A client that leaves `events` out is also refused if the newest counted events were replayed or merged.
