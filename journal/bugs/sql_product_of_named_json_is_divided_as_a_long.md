# A product of a named JSON_VALUE is divided as a long

**How it showed.** `100 * a / n` is 42 if a subquery names the `JSON_VALUE`, and 42.857 otherwise.

**Found by** an independent check of the fixes.

**Cause.** The remainder is checked only where the column itself is the operand.

**Fix.** Open. None has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None.
