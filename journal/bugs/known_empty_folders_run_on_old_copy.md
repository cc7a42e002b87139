# Nodes with empty folders ran on an old copy

**How it showed.** Deep storage went back together with its catalog, all nodes started with empty folders, and a confirmed load was missing.
It was enough that coordinators and brokers had empty folders, as the Helm chart gives them.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** All that told of the later changes was in the folders of coordinators and brokers. The copy was made before the change, so none of its bytes can depend on it.

**Fix.** A node whose folder does not remember this owner of deep storage starts only on somebody's word (`storage/src/identity/vouching.rs`): that of a running
coordinator, that of any running node, which it asks through deep storage, or an operator's, by a takeover. Every role now copies the newest note of a confirmed change,
and a newcomer inherits the note of the node that answers. So one server's disk is enough both to start a cluster and to refuse an old copy.

Witnesses that would need no operator were weighed first.

| Witness | Why it does not tell |
|---|---|
| The age of the last commit or pulse | A cluster that was stopped for as long has the same |
| Inodes and times of birth, or a bucket's versions | They would pass the script, whose `cp -a` changes them. But a volume that is rolled back to a snapshot keeps them, and that is the likelier accident |
| Kafka | It hears of no load or deletion, and many clusters have none |
| A client | It can see `as_of.version` go back, but only until new commits have passed the old number |

What remains: a copy from before format 10, since older nodes answer no question; a copy made between a takeover and the next start, which holds the operator's
word; folders that go back together with deep storage; and, if the leader's folder is lost, a change of the last 0.1 s (5 s with a bucket) before every node died.

**Test.** The script of this name, and `core_new_nodes_need_a_word_for_their_cluster`.

**Cost.** A cluster that loses every folder at once waits for `baton catalog take-over`. Servers, ingesters and the log list one folder of a bucket every 5 s.
