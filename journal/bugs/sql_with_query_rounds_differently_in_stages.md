# Uses of a WITH query round differently in stages

**How it showed.** A join of two uses on sums of sums finds 0 to 4 of 7 groups on all servers, and all 7 on the broker.

**Found by** trying the leads that the fixes for 0.4.1 had left.

**Cause.** Each use is computed by itself, from rows that arrive in any order.

**Fix.** Open. Two ways were read through, and neither was built. Sharing one result needs stages whose rows outlive their first reader, and rows that a
lost server makes again would still round otherwise. Exact sums need an accumulator with a first and a second half for `SUM`, `AVG` and the moments,
and exact scans without a row filter. The second would close it wholly.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
