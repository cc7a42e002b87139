# An inserted date moved to another day

**How it showed.** `'2027-01-08 19:00:00-05'` was stored as the 9th, and a local midnight was refused.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The text was read as an instant in UTC.

**Fix.** The day that is written is stored, if the text's own time of day is midnight. Any other text is refused.

**Test.** The script of this name.

**Cost.** Not measured.
