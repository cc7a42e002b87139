# A cluster started on a catalog that lacked its newest commits

**How it showed.** On a copy of etcd from after the last pulse, or without both files of the newest commits, the cluster started,
and a confirmed deletion was undone.

**Found by** the search for bugs at 665e1bf.

**Cause.** Nothing outside the catalog recorded a commit before it was acknowledged.

**Fix.** Before a client's change is acknowledged, its version is noted in deep storage and in the coordinator's own folder
(`identity/confirmations.rs`). Coordinators and brokers refuse a catalog that ends before a note. The notes belong to one owner,
so `baton catalog take-over` accepts the loss. What cannot be seen: the catalog, deep storage and the coordinator's folder all
going back together, for then nothing is left that knows better. Lost checkpoints are not noted, since their events are read again
from the log, or their partition stops.

**Test.** `testing/bugs/repro/known_catalog_goes_back.py`, `a_catalog_that_lacks_a_confirmed_commit_...` in
`crates/storage/tests/identity.rs`, and `a_restore_counts_events_once_...` in `crates/cli/tests/commands/up.rs`, which now has to
take over as the guide says.

**Cost.** Two empty files, written side by side, before the reply to each change by a client; changes that wait together share
them. While deep storage hangs, a change takes 2 s longer. A restore of a catalog in files now needs its takeover.
