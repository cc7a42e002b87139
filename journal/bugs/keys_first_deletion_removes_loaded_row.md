# A first deletion removed a loaded row

**How it showed.** A loaded table followed a topic from `latest`, which was keyed by customer. The deletion of customer 2 removed order 2.

**Found by** reading the code after the earlier fixes, and an independent test.

**Cause.** Kafka keys were checked only against saved records.

**Fix.** If none has shown anything, the leader checks up to 100 of the topic's latest values. As with saved ones, that can only make a deletion wait.
Waiting for a value in any case was turned down, since a topic of only deletions beside a loaded table is sound use.

**Test.** The script of this name.

**Cost.** One sample each time such a partition begins to read. In a topic without any value, a deletion that can be read in only one way still goes
ahead.
