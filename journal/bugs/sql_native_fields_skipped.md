# Native queries skipped fields, and `having not` dropped nulls

**How it showed.** A time zone on a simple granularity, a `limitSpec`'s type and a data source's other fields had no effect. `not`
in `having` dropped the group whose value was null.

**Found by** the search for bugs at 665e1bf.

**Cause.** Those objects were read by hand, and `having` used SQL's three values.

**Fix.** They are read strictly, as are intervals, orderings, a search's sort, post-aggregators and `dataSourceMetadata`. `having`
has two values.

**Test.** The script, and `crates/cli/tests/commands/native.rs`.

**Cost.** New refusals with 501.
