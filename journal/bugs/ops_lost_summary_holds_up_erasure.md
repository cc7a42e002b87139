# Lost summary holds up erasure

**How it showed.** If every copy of a summary or sample file is lost, it is never rebuilt from the intact rows, so later erasures stay in sys.masks
for good, and the runbook can only advise to delete that time.

**Found by** a later independent test of the operator's tools.

**Cause.** By reading: the job "renew summary" (crates/coordinator/src/upkeep/summarise.rs) reads the former summary, fails since that does not exist,
and is tried again for ever. Nothing dissolves a derived file that has no copy left.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
