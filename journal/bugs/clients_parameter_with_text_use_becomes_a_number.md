# A parameter with a use as text became a number

**How it showed.** `code = q OR id = q` found `007` for `7`. It came with a fix.

**Found by** an independent check of the fixes.

**Cause.** A use as text was not noted.

**Fix.** One that is only compared, or also meets a string, stays text. So does one that `TO_TIMESTAMP` reads. One that a `UNION` joins to numbers is a string if its value is no number.

**Test.** The script of this name.

**Cost.** A driver that converts its values to the described types, as asyncpg does, needs `$1::text` for a word in such a `UNION`.
