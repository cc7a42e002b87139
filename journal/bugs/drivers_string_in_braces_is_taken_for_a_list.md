# A string in braces was taken for a list

**How it showed.** `ARRAY_APPEND(tags, $1)` dropped the braces of `{campaign}`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Every argument of a function of arrays could become a list.

**Fix.** Only those where an array may stand can.

**Test.** The script of this name, and `drivers_parameters_agree_with_postgresql`.

**Cost.** Not measured.
