# A summary of an earlier release still rounded quantiles

**How it showed.** After the upgrade, the median of the years 2018 to 2023 was 2016 from a summary that 0.2 built, and 2020 from the raw rows.

**Found by** the fix of [sql_quantile_lies_outside_the_values](sql_quantile_lies_outside_the_values.md), of which it is the rest. Before that fix, both were 2016.

**Cause.** The stored sketch has 7 significant bits of each value, and whatever is merged with it is rounded alike.

**Fix.** Each table notes the version that finished the upgrade. A summary with quantiles whose job read the table before that is coarse. The planner passes
over it for a scan with a quantile, and so for the job that builds a later summary. Upkeep renews it, children first.

For days that were rolled up before the finish no fix is possible, since the bits are gone. They give the answer that they always gave.

**Test.** The script, and `sketches_of_quantiles_from_before_the_upgrade_are_passed_over_and_renewed`.

**Cost.** A field of format 8. After the finish, each summary with quantiles is built once more from raw rows, at the pace of other rewrites. Until then, queries
with a quantile read those rows, and are as slow as without the summary. The summary still serves its other aggregates.
