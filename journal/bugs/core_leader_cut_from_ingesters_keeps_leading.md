# Leader cut from ingesters keeps leading

**How it showed.** While only the ingesters cannot reach the leading coordinator, nothing is saved, and no standby takes over.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `Candidate::should_claim` in crates/coordinator/src/election.rs needs most of all nodes to lack a leader, and the ingesters are
never most. A leader that cannot reach the servers likewise stops all handoffs and loads, and stays.

**Fix.** A standby also claims if most ingesters, most servers or most brokers have been without a leader for 3 s, and it hears at least half of each of
these roles itself. The wait doubles with each such claim, in case no coordinator suits all. For a cut in one direction, a leader that hears servers but reaches none
[resigns](leads_leader_with_failing_disks_keeps_leading.md).

**Test.** The script of this name, and `a_role_without_a_leader_gets_one_but_ever_less_often`.

**Cost.** Such a cut ends a term, and with it the running jobs.
