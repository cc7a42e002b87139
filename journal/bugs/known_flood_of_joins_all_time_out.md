# In a flood of large joins, all timed out and none was refused

**How it showed.** Joins that arrived four times as fast as they ended all passed their deadlines.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Nothing admitted them, and each stage queued anew behind all later joins.

**Fix.** A broker has places for ordinary queries in stages (`broker/src/stages/places.rs`). Their number follows how much of their time the queries
take. Others wait for up to half of their timeout, and a tenant whose backlog stands is refused at once. A fixed number was turned down, since it
would be too low for a large cluster or too high for slow joins.

**Test.** The script of this name, and the tests in `places.rs`.

**Cost.** A burst that needs over half of its timeout to drain now gets some 429s. Speed not measured.

**Later: a fault in a flood.** With no excuse for any join that was let in, 11 of the simulation's 200 seeds from 2000 failed, each while one node was killed, paused or cut off.
A burst took all spare places within seconds, and places were added until joins took half of their time, so a lost server made all of them late together.
Now a tenant's burst gets one spare place, until its joins have run for a quarter of their time. With an eighth, a steady flood still took all spare places, and a join of the simulation's seed 2005 was late.
That bounds the joins that run together, but each stage still queues behind later joins, so other seeds may show the same. Places are added below an eighth, and halved above a third.
Then 4 seeds failed. All 200 gave 2% fewer answers (8,484 against 8,643), and a fifth more refusals. The rest stays open, since a broker cannot foresee a fault.
The test is `a_burst_takes_only_one_spare_place_until_it_proves_slow`.
