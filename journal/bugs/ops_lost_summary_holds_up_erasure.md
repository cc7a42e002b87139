# Lost summary holds up erasure

**How it showed.** If every copy of a summary or sample file is lost, it is never rebuilt from the intact rows, so later erasures stay in sys.masks
for good, and the runbook can only advise to delete that time.

**Found by** a later independent test of the operator's tools.

**Cause.** By reading: the job "renew summary" (crates/coordinator/src/upkeep/summarise.rs) reads the former summary, fails since that does not exist,
and is tried again for ever. Nothing dissolves a derived file that has no copy left.

**Fix.** A file that a job or a move could not read was already checked by its holders. If none has a good copy, none is merely away, and three reads
find the original missing or damaged, a summary, sample or second copy is now dissolved, as the scrub does with cold ones. Upkeep then builds it
again.

**Test.** The script of this name.

**Cost.** None.
