# The leader's slow clock brought expired rows back

**How it showed.** With one clock of seven five hours behind, expired rows showed, and old events were stored.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Tables followed the lower of the leader's clock and the others' median. That guards against a fast clock, but lets the leader's slow one
decide.

**Fix.** A running clock follows the lower median of all nodes, the leader included. A table's clock still starts from the stricter time, since a late
start deletes rows, while a running clock is paced.

**Test.** The script of this name.

**Cost.** If most nodes' clocks are ahead and the leader's is right, rows are now hidden early, at the paced rate, as they already were if the
leader's was wrong too.
