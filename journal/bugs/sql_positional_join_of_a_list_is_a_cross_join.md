# POSITIONAL JOIN of a list was a cross join

**How it showed.** Each row was paired with every element.

**Found by** an independent check of that fix.

**Cause.** The word was taken for an alias, and a join of a list needs no `ON`.

**Fix.** That alias is refused before a bare `JOIN` without a condition, as is `PASTE`.

**Test.** The script of this name.

**Cost.** None.
