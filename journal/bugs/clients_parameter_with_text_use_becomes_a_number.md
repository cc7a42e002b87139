# A parameter with a use as text became a number

**How it showed.** `code = q OR id = q` found `007` for `7`. It came with a fix.

**Found by** an independent check of the fixes.

**Cause.** A use as text was not noted.

**Fix.** One that is only compared, or also meets a string, stays text. Open: one that `TO_TIMESTAMP` reads, or that a `UNION` joins to numbers, must still be a number, as in PostgreSQL.

**Test.** The script of this name, which is expected to fail.

**Cost.** None.
