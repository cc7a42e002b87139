# A node with an empty folder ran on an old copy of deep storage that other nodes had refused

**How it showed.** By reading: deep storage went back together with its catalog. Nodes with notes of later changes refused to start, but one
with an empty `--dir`, or with an older note, started.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** What a refused node knew stayed in its own folder.

**Fix.** It leaves a mark in that deep storage. No coordinator or broker starts there afterwards, and those that run exit, until a takeover.
The leader has its note before a client hears of a change, so one node always knows. Until such a node has been started, nothing that the
others can read differs from a cluster that was stopped when the copy was made, so no rule could refuse them sooner without refusing every
new node.

**Test.** `a_node_that_knows_deep_storage_for_an_old_copy_stops_those_that_do_not`.

**Cost.** A node that has seen a change confirmed on a copy stops the original too, if it is moved back with its folder. A takeover then
decides. [Since then](durable_rehearsal_folder_stops_live_nodes.md), this holds only for a copy at the original's location.
