# Objects on one line were refused

**How it showed.** Firehose's files were called malformed.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The line was taken for one record.

**Fix.** If a second object follows on the first line, the file is read as a series of objects.

**Test.** The script of this name.

**Cost.** Not measured.
