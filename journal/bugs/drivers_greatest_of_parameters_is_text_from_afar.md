# GREATEST of parameters still compared text inside other expressions

**How it showed.** `id + GREATEST($1, $2)` with 2 and 10 added 2. So did functions, subqueries, and `MAX` over `VALUES`, a `UNION` or an array. `id * COALESCE($1, $2)` cut 0.5 to 0.

**Found by** an independent check of [the first fix](drivers_greatest_of_two_parameters_compares_text.md).

**Cause.** A parameter got a type only from a value directly beside it. PostgreSQL then refuses the text beside a number, but Baton converts it.

**Fix.** The typing pass carries, for each column, a parameter without a type that it is taken from. Parameters that must have one type are linked, and get
the type that their value first meets. A long may have a fraction, as its literal may. `> ANY(ARRAY[...])` takes no literals either, and now says what to write.

**Test.** The script of this name.

**Cost.** Such parameters are described as `numeric`, `float8` or a time, and no longer as text. A written cast still converts the chosen text, as in PostgreSQL.
