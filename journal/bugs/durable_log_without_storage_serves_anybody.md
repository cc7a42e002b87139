# A log without --deep-storage served any cluster

**How it showed.** It was a documented limit: two clusters with the same `--log` read and released each other's events.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The node had no identity to compare in the greeting.

**Fix.** It learns its cluster from its coordinators' greetings, notes it in its folder, and follows them to a new token after a
restore (`cli/src/node/lone_log.rs`).

**Test.** The script.

**Cost.** At its first start, such a node serves nobody until a coordinator answers. It opens a connection to each every 2 s.
