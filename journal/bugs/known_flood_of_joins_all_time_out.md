# In a flood of large joins, all timed out and none was refused

**How it showed.** Joins that arrived four times as fast as they ended all passed their deadlines.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Nothing admitted them, and each stage queued anew behind all later joins.

**Fix.** A broker has places for ordinary queries in stages (`broker/src/stages/places.rs`). Their number follows how much of their time the queries
take. Others wait for up to half of their timeout, and a tenant whose backlog stands is refused at once. A fixed number was turned down, since it
would be too low for a large cluster or too high for slow joins.

**Test.** The script of this name, and the tests in `places.rs`.

**Cost.** A burst that needs over half of its timeout to drain now gets some 429s. Speed not measured.
