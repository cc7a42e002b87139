# A tiny upload killed each server that got a job on it

**How it showed.** A file of one row and 130 KB had a dictionary of 2 GB, which a job loaded.

**Found by** the search for bugs at 665e1bf.

**Cause.** A file of one row had no limit on its size in memory.

**Fix.** It has one: see [the same bug on brokers](secure_upload_kills_broker.md).

**Test.** The script.

**Cost.** A larger row is refused. Such a file that was accepted earlier must be deleted by its interval.
