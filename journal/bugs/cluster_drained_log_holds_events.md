# A drained log was said to hold nothing

**How it showed.** `baton node drain` said at once that the log could be stopped. Its machine was replaced, and 400 acknowledged events that no
ingester had read were lost.

**Found by** a tester of the operator's tools.

**Cause.** A node without segments and tails counted as drained, whatever its role.

**Fix.** The drain of the log is refused, and the refusal says how to move it. A log that an earlier release let be drained never counts as empty.

**Test.** `testing/bugs/repro/cluster_drained_log_holds_events.py`.

**Cost.** A new refusal.
