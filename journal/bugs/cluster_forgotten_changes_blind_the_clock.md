# Once a table had forgotten one change since the last look, no new row was held against a clock that was ahead

**How it showed.** By reading. Among very many busy tables, [a table's share of the recent changes](known_many_tables_memory.md) can cover less than the time between two looks.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** `Table::has_gained_rows` took a history with a gap for an empty one, so retention's clock was not turned back. No release has this bug.

**Fix.** It looks at the changes that are remembered, which are the newest.

**Test.** `the_newest_rows_are_still_held_against_a_clock_...` in `catalog/src/changes_limit.rs`.

**Cost.** None.
