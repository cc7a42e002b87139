# & bound before |

**How it showed.** `id | 4 & 1` differed from PostgreSQL's.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The parser has MySQL's precedence.

**Fix.** The one mix in which they differ needs brackets.

**Test.** The script of this name.

**Cost.** None.
