# Leader cut from ingesters keeps leading

**How it showed.** While only the ingesters cannot reach the leading coordinator, nothing is saved, and no standby takes over.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: `Candidate::should_claim` in crates/coordinator/src/election.rs needs most of all nodes to lack a leader, and the ingesters are
never most. A leader that cannot reach the servers likewise stops all handoffs and loads, and stays.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
