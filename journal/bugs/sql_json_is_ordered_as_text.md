# `ORDER BY`, `MIN` and `MAX` ordered JSON as text

**How it showed.** Of the JSON values 9 and 10, `MAX` gave 9, and `ORDER BY` put 10 first.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** JSON is stored as its text, and only arrays had a sort key.

**Fix.** JSON has a sort key too (`types/src/json/order.rs`). It ends with the value's text, so `MIN` and `MAX` of it still run in scans and
summaries.

**Test.** `crates/sql/tests/sql/cases/nested.txt`, and the test in `order.rs`.

**Cost.** A key is computed for each value, which was not measured. Until an upgrade is finished the broker does that, and no new summary
can have such a `MIN` or `MAX`. Days that an earlier release's summary has rolled up keep the order of the text, and so do the raw
days of a scan that needs them.
`ARRAY_AGG(DISTINCT j ORDER BY j)` is now refused, as it is for arrays.
