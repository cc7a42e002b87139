# Wider where is refused

**How it showed.** A table with a key refuses a wider `where`, and says that it can only be widened. It came with a fix.

**Found by** an independent check of the fixes.

**Cause.** By reading: `keeps_no_more_than` in crates/types/src/keyed.rs refuses whatever `Filter::implies` cannot prove from the compiled formulas.

**Fix.** Open. None has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
