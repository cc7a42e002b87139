# Broker far behind needs the catalog

**How it showed.** A broker that has missed over 1,024 commits refuses queries while the catalog is down, although it reaches every broker and
coordinator.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `RecentCommits` in crates/catalog/src/recent.rs keeps 1,024 commits, which a busy cluster makes in a minute. A broker that
lacks more gets none from a poll (`PollError::Behind` in crates/broker/src/pin/poll.rs), and does not ask another node for its whole catalog.

**Fix.** While the sequence fails, a broker that a poll finds too far behind takes that node's newest version whole (`GetNewestWhole`), and polls again.

**Test.** The script of this name.

**Cost.** That node encodes its catalog. The request needs format 10.
