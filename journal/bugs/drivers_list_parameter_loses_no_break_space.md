# A string in a list lost its no-break space

**How it showed.** `term = ANY($1)` counted the rows of another value.

**Found by** the independent search for bugs at 92073b48.

**Cause.** An array's text was trimmed of all of Unicode's spaces.

**Fix.** Only those of ASCII are trimmed.

**Test.** The script of this name.

**Cost.** Not measured.
