# Restarted ingester is ready too early

**How it showed.** A restarted ingester says /ready before it holds any tail, so a rolling restart while deep storage is down makes queries fail with
missing_data.

**Found by** the independent search for bugs at 92073b48.

**Cause.** the coordinator takes a silent ingester's partitions away. `Surveyor::survey` in crates/coordinator/src/partitions/survey.rs
then finds it up to date with all of its none, and `CaughtUp` keeps that for the whole run, though it is made a follower in the same round.

**Fix.** An ingester counts as caught up only in a round in which it is up, and in which no change of the assignments names it.

**Test.** The script of this name.

**Cost.** An ingester that joins is ready a little later.
