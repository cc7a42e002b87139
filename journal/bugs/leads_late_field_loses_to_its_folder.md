# A late record's field lost to its folder's

**How it showed.** `Country` was overwritten by `country=DE`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Spellings were taken from the first 1,000 records.

**Fix.** Each record is searched for another spelling, and then does not get the folder's field.

**Test.** The script of this name.

**Cost.** A search for colons in each record of JSON under such folders. Not measured.
