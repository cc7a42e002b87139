# A regex extraction kept the value if its group was absent

**How it showed.** Rows without a language were grouped by their whole path.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `COALESCE` took an absent group for a failed match.

**Fix.** The match is tested by itself.

**Test.** The script of this name.

**Cost.** The pattern runs twice for each value. Not measured.
