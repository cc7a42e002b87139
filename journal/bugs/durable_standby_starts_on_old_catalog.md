# A standby or a broker started on an old catalog

**How it showed.** Deep storage, with the catalog in it, went back to before a confirmed deletion. The former leader refused to
start, but its standby led, and the deleted rows were back. A broker that restarted on such a copy answered from it too.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The only [note](known_catalog_goes_back.md) that had not gone back was in the leader's folder.

**Fix.** Every coordinator and broker copies deep storage's newest note to its own folder. What is left: a node whose folder is
empty, or that stopped before it had copied the note, knows no better. It takes the copy for the original unless a coordinator
that can write to the original answers it.

**Test.** `testing/bugs/repro/durable_standby_starts_on_old_catalog.py`.

**Cost.** On each coordinator and broker, a listing of a small folder ten times a second, or each 5 s in a bucket, and an empty
file for each new note. Not measured.
