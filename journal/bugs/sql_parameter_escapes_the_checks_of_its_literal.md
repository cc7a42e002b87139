# A parameter escapes the checks of its literal

**How it showed.** `\1` in a replacement is the digit 1, and `CEIL(EXTRACT(MONTH FROM t) / n)` rounds down, if the replacement or `n` is a parameter or has a cast.

**Found by** an independent test of SQL.

**Cause.** `postgres_forms` in `sql/src/parse/slips.rs` runs before parameters are filled in, and knows only bare literals, not even those between `$$`.

**Fix.** Parameters are written in before any check. [The rule](../literals.md) has the reasons.

**Test.** The case of this name.

**Cost.** None so far.
