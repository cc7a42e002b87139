# The advice for a table with a key was refused

**How it showed.** `baton advise` printed a `sort_by` and summaries, which `baton table update` refused.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the tuner asked whether a table can be tuned.

**Fix.** The advice is refused for such a table, with the reason.

**Test.** The script of this name.

**Cost.** None.
