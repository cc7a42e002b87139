# An export without a time lost its NaN

**How it showed.** Each became null.

**Found by** the independent search for bugs at 92073b48.

**Cause.** An export was known only by its `__time`.

**Fix.** With `--holds rows`, `NaN` is a double. Without `--holds`, a file that has exactly such a table's columns and a `NaN` is refused. A
mark in the header was turned down, since it would change every export.

**Test.** The script of this name.

**Cost.** Such a file is read twice.
