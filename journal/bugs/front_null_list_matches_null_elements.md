# A null list matched null elements

**How it showed.** `tags && $1` and `tags @> $1` with a null matched the rows whose array has a null.

**Found by** the check of the clients against the promises.

**Cause.** A null array parameter became a null scalar. And the operators became Druid's functions, to which a scalar is an element.

**Fix.** A null array parameter keeps its type. `&&`, `@>` and `<@` give null beside a `NULL`. Druid's functions, and earlier releases'
dialects, still take a bare `NULL` for an element.

**Test.** The script.

**Cost.** None.
