# INSERT still rounded a long beside a fraction

**How it showed.** 9007199254740993 was rounded if it had `::bigint` or lay in a subquery, and another row had a fraction.

**Found by** a later independent test of the clients and connectors.

**Cause.** The check read the statement's tokens, and saw only single ones in the outermost list.

**Fix.** That check is gone. From `upgrade finish` on, the planner follows each stored column down its plan (`sql/src/typing/stored.rs`), and makes
each conversion of a long that the query did not write fail if it rounds. That covers columns, `UNION`, `CASE` and arrays. A long that is computed
with, cast or only compared is left alone.

**Test.** The script of this name, and `sql_insert_rounds_long_that_meets_a_double.py`.

**Cost.** One call for each such value.
