# Druid's history lost its counts

**How it showed.** By the guide's steps, 501 events counted as 2.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The converted count is the constant 1, and the guide had rolled-up rows loaded as events. Transforms were applied to them a
second time too.

**Fix.** The guide loads the history with `--holds rows`. A file that has a field which a constant would overwrite is refused until
`--holds` says what it has. `COALESCE(count, 1)` was turned down, since an event's own field of that name would then count, which Druid
ignores.

**Test.** The script of this name.

**Cost.** Not measured.
