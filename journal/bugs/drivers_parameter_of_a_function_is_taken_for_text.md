# A function's parameter was taken for text

**How it showed.** asyncpg could not run `ROUND(x, $1)` or `$1 * INTERVAL '1 day'`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Types were inferred only beside operators.

**Fix.** `sql/src/typing/parameters.rs` also goes by what functions take, and infers arrays and intervals.

**Test.** The script of this name, and `drivers_parameters_agree_with_postgresql`.

**Cost.** A program that sent such a number as a string through asyncpg must send a number.
