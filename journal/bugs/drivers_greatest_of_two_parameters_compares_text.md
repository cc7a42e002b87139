# GREATEST of two parameters compared text

**How it showed.** `id > GREATEST($1, $2)` with 2 and 10 meant `id > 2`.

**Found by** an independent check of the fixes to loads and parameters.

**Cause.** A choice among parameters alone got no type.

**Fix.** They take that of what the choice is compared with.

**Test.** The script of this name.

**Cost.** None.
