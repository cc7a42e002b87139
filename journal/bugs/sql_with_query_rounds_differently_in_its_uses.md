# The uses of a WITH query had different sums

**How it showed.** A self-join on a sum of doubles kept between 2 and all 7 of its groups. `n = (SELECT MAX(n) FROM totals)` kept none if
`n` was an approximate count beside a median.

**Found by** trying variants of `joins_with_query_differs_between_its_uses`.

**Cause.** Each use was a scan of its own, and added in another order. A distinct count is exact where an aggregate beside it keeps the scan
from making it, and each use kept only the aggregates that it read.

**Fix.** `sql/src/optimizer/inexact.rs` makes the copies of such an aggregate keep the same columns. If the query also compares two doubles,
copies with the same conditions become equal scans, which share one result. Keeping each use's conditions out of its scan was turned down,
since a view would then read all time. So uses with different conditions, and queries that run in stages, may still differ by rounding.

**Test.** The script of this name, and `cases/copies.txt`.

**Cost.** Shared scans take no later stage, top-N or key filter, so all their groups go to the broker. Other queries pay two walks of the
plan. Not measured.
