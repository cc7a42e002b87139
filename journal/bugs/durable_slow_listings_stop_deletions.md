# While deep storage took over 5 s for each listing, no file was deleted, and the status named no problem

**How it showed.** The drills failed once beside a busy S3 server. With listings of 6 s, a dropped table's file stayed for good.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Each deletion first lists the owners, and gave that up after 5 s. A trim gave up its listing of snapshots after 2 s.

**Fix.** A listing of the owners gets twice the time of the one before, up to 20 s, and the status names a problem for as long as they take
over 5 s. A trim's listing has the trim's own deadline. A node still needs a listing within 2 s to start from a snapshot.

**Test.** `testing/bugs/repro/durable_slow_listings_stop_deletions.py`.

**Cost.** After deep storage has hung, deletions, repairs and the notice of a takeover can wait 20 s and not 5 s.
