# Insert refuses long that is not stored

**How it showed.** `INSERT ... SELECT LEAST(n, 1e6)` is refused for a large `n`, although it stores only 1e6. It came with a fix.

**Found by** an independent check of the fixes.

**Cause.** By reading: `guard` in crates/sql/src/typing/stored.rs wraps each operand that might be passed on, and so fails before one has been chosen.

**Fix.** Open. None has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
