# An export lost the row of an empty key

**How it showed.** The rows of the keys `''` and `' '` did not load back.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Any record of white space was skipped.

**Fix.** In a table without a time, only a record of unquoted empty cells is skipped.

**Test.** The script of this name.

**Cost.** Not measured.
