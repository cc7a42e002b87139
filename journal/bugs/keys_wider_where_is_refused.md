# Wider where is refused

**How it showed.** A table with a key refuses a wider `where`, and says that it can only be widened. It came with a fix.

**Found by** an independent check of the fixes.

**Cause.** By reading: `keeps_no_more_than` in crates/types/src/keyed.rs refuses whatever `Filter::implies` cannot prove from the compiled formulas.

**Fix.** The check knows beginnings, ends and parts in `LIKE`, and takes the present text before or after an `OR`, however that was compiled. So any
wider condition can be written, and the refusal says how. `Filter::implies` itself is unchanged.

**Test.** The script of this name.

**Cost.** Other wider conditions are refused until they are written in that way.
