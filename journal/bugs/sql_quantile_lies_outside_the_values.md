# A quantile of values that lie close together can be outside them (open)

**How it showed.** The median of the years 2018 to 2023 is 2016, and all quantiles of a fortnight's epoch milliseconds are one number.

**Found by** a tester of clients.

**Cause.** `scan/src/sketch/quantiles.rs` rounds each value to 7 significant bits. That bounds the error of the value, and not of the rank, as
Druid's sketch does. No document for users said so.

**Why it stays.** No fix was built, for lack of time. Clamping to `MIN` and `MAX` in the planner would make rolled-up days unreadable whose summary
has only the sketch, and would not mend the rank. The sketch could keep all bits until it has too many buckets, and then drop one at a time, which
does not depend on the order of merging. That needs a new encoding of partial results and summaries, and stored sketches would stay as they are.

**Test.** The script, which is expected to fail.

**Cost.** None.
