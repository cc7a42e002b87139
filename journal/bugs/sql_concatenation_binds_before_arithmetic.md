# Arithmetic beside `||` was done on the joined string

**How it showed.** `'Q' || n + 1` was null, and `'2024' || n * 3` was 60732, where PostgreSQL gives `Q5` and `202412`.

**Found by** a tester of SQL's grammar.

**Cause.** The parser binds `||` like `*`, and arithmetic reads a string as a number, or as null.

**Fix.** Arithmetic on a `||` that is not in brackets is refused. Another precedence would have changed the meaning of stored texts.

**Test.** The script.

**Cost.** A new refusal.
