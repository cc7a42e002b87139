# Nodes with empty folders run on an old copy until one that knows better is started (open)

**How it showed.** Deep storage went back together with its catalog, all nodes started with empty folders, and a confirmed load was missing.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** All that tells of the later changes is in the folders of nodes that are down.

**Fix.** None beyond [the mark that such a node leaves](empty_folder_runs_on_old_copy.md). Until then the others read exactly what they would
read if the cluster had been stopped when the copy was made, and had then got new machines. That must work. A catalog in etcd is a witness
outside deep storage, unless it goes back too.

**Test.** `testing/bugs/repro/known_empty_folders_run_on_old_copy.py`, which is expected to fail.

**Cost.** None.
