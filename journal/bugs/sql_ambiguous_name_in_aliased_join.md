# An ambiguous name in a join with an alias is read from the outer query (open)

**How it showed.** `EXISTS (SELECT 1 FROM (u JOIN w ON id = 2) g)` compares the outer `id`, though `u` and `w` both have one.

**Cause.** The columns inside such brackets are not noted, so their names are not checked.

**Fix.** None has been tried. The inner join could get a label of its own.

**Test.** `testing/bugs/repro/sql_ambiguous_name_in_aliased_join.py`, which is expected to fail.

**Cost.** None.
