# Nodes with empty folders run on an old copy until one that knows better is started (a limit)

**How it showed.** Deep storage went back together with its catalog, all nodes started with empty folders, and a confirmed load was missing.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** All that tells of the later changes is in the folders of nodes that are down.

**Fix.** None beyond [the mark that such a node leaves](empty_folder_runs_on_old_copy.md). Until then the others read exactly what they would
read if the cluster had been stopped when the copy was made, and had then got new machines. That must work. A catalog in etcd is a witness
outside deep storage, unless it goes back too.

**A second, independent check** looked for a witness outside the folders. The argument holds: the copy was made before the change, so none of
its bytes can depend on it.

| Witness | Why it does not tell |
|---|---|
| The age of the last commit or pulse | A cluster that was stopped for as long has the same |
| Inodes and times of birth, or a bucket's versions and times of writing | The argument overlooks these, and they would pass the script, whose `cp -a` changes them. But they show a copy, and not that it is old: a move to new machines changes them too. And a volume that is rolled back to a snapshot keeps them, which is the likelier accident |
| The built-in log, and servers' caches | They are in the nodes' folders, and the log knows nothing of loads or deletions |
| Kafka | Its events are read again, so none is lost. It hears of no load or deletion, and many clusters have none |
| A client | It can see `as_of.version` go back, but only until new commits have passed the old number |

The only rule that is safe in every case refuses each start at which all folders are empty, until an operator agrees. That tells the operator nothing, and stops a
cluster without lasting folders at each full restart. So this is stated as a limit, in the README.

**Test.** `testing/bugs/repro/known_empty_folders_run_on_old_copy.py`, which is expected to fail.

**Cost.** None.
