# Ingester without catalog stays empty

**How it showed.** While a deep storage that holds the catalog is down, a restarted ingester never gets its tails back, so queries fail once both have
restarted.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: `Leadership::welcome` in crates/coordinator/src/leadership.rs refuses every heartbeat once a commit hangs, and the ingester's
absence itself causes such a commit. A new process then knows no leader, so it never asks for its assignments.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
