# A node with a rehearsal's folder stopped the live cluster

**How it showed.** A broker ran on a backup that had not been taken over, and was then pointed at the original with its folder. The live
cluster's coordinator and other broker exited.

**Found by** a review of [the fix that marks old copies](empty_folder_runs_on_old_copy.md).

**Cause.** The broker had a note of a change that the original lacked, and so marked the original as an old copy.

**Fix.** Deep storage lists the locations at which it has been used, in `cluster/locations/`, and its copies inherit the list. A node's folder
names the location at which it last ran. A deep storage that has never been there is no earlier state of the one that the node knows, so the
node is refused and leaves no mark. One that has gone back in place, or a backup at another location, is marked as before. A rehearsal under
the very path of the original, on another machine, looks like the former, and still stops it.

**Test.** `testing/bugs/repro/durable_rehearsal_folder_stops_live_nodes.py`, and
`a_node_marks_a_copy_of_the_deep_storage_that_it_ran_on_but_not_the_original_of_that`.

**Cost.** One more listing when a coordinator or a broker starts. If deep storage has been moved without a takeover, what is left at the
former location is not marked, so nodes with empty folders run there. Neither is a backup by an earlier release at another location.
