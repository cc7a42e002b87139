# Insert refuses long that is not stored

**How it showed.** `INSERT ... SELECT LEAST(n, 1e6)` is refused for a large `n`, although it stores only 1e6. It came with a fix.

**Found by** an independent check of the fixes.

**Cause.** `guard` in crates/sql/src/typing/stored.rs wrapped each operand that might be passed on, and so failed before one had been chosen.

**Fix.** A further column takes the long along, through choices, unions, filters, joins, sorts and limits, and is checked at the top. Two simpler ways
were turned down. Refusing any stored value beyond 2^53 would refuse true doubles. A second attempt cannot follow rows that have been streamed.

**Test.** The script of this name, which also tries the same forms with a long that is stored.

**Cost.** One more column for such values. A long is still checked before a grouping, a `DISTINCT`, a window, an array or a volatile choice, and in `VALUES`, even if it is dropped later.
