# A summary of an earlier release still rounds quantiles (open)

**How it showed.** After the upgrade, the median of the years 2018 to 2023 is 2016 from a summary that 0.2 built, and 2020 from the raw rows.

**Found by** the fix of [sql_quantile_lies_outside_the_values](sql_quantile_lies_outside_the_values.md), of which it is the rest. Before that fix, both were 2016.

**Cause.** The stored sketch has 7 significant bits of each value, and whatever is merged with it is rounded alike. The answer is never
further from the exact one than it was.

**Why it stays.** For rolled-up days no fix is possible, since the bits are gone. Where raw rows remain, the summary could be built again. That was
not built, for lack of time. The catalog does not know which sections have coarse sketches. A section would need a mark, which merges
inherit, and `upkeep/summarise.rs` would renew marked summaries, children first, unless a leaf is below them.

**Test.** The script, which is expected to fail.

**Cost.** None.
