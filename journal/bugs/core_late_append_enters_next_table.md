# A late append entered the next table of its name

**How it showed.** After a drop and a creation, the repeat of an acknowledged append put its events into the new table.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The log knows a key together with its table's id.

**Fix.** The catalog remembers a name's last four dropped tables for a day, and an append gets a 409 if one of those took its key. Giving
the first reply again was tried, and an independent test showed that it silently lost the events of a job that refills the table with fixed
keys. Hashing the name in the log would do the same.

**Test.** The script of this name.

**Cost.** Format 10. For a day, each append with a key asks the log once more for each such table. Not measured.
