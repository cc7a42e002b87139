# Ingester without catalog stays empty

**How it showed.** While a deep storage that holds the catalog is down, a restarted ingester never gets its tails back, so queries fail once both have
restarted.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `Leadership::welcome` in crates/coordinator/src/leadership.rs refuses every heartbeat once a commit hangs, and the ingester's
absence itself causes such a commit. A new process then knows no leader, so it never asks for its assignments.

**Fix.** An ingester that no leader has welcomed asks every coordinator for its assignments (`Leader::read`). Standbys decline. Those of a deposed
leader are merely old, and epochs fence them as always. Welcoming the node instead would have withdrawn its vote for a leader that can commit.

**Test.** The script of this name.

**Cost.** None. The ingester answers queries, but fails `/ready` until the catalog is back.
