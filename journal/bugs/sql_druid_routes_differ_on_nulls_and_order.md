# Druid's routes differed on nulls and on the order of buckets

**How it showed.** Beside Druid 33: `GROUP BY TIME_FLOOR(...)` came in any order, a `search` filter for `all` kept nulls, `dimSelector` told null from
the empty string, `MV_OVERLAP(s, ARRAY['a', NULL])` missed nulls, and `thetaSketch` counted whole arrays.

**Found by** trying the leads of the search at 92073b48 against a running Druid.

**Cause.** Each followed SQL's rules.

**Fix.** Each follows Druid's, which refuses the last. Two differences stay, and are listed: Druid's `MV_CONTAINS` of null is false as a value but
null as a condition, and it reads `[[:digit:]]` as five characters.

**Test.** The script of this name, and 22 more of Druid's recorded answers.

**Cost.** A sort of the buckets.
