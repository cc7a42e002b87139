# An INSERT's parameters were taken for text

**How it showed.** asyncpg could not insert a number without a cast.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The query was described without its table.

**Fix.** A parameter that is a whole item of `VALUES` or `SELECT` gets its column's type. asyncpg is told `numeric` for a long, so that a
fraction is refused and not cut.

**Test.** The script of this name, and `drivers_parameters_agree_with_postgresql`.

**Cost.** Describing an `INSERT` pins one more version. Not measured.
