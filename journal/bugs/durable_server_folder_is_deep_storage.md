# A server took deep storage for its own cache

**How it showed.** With `--dir X --deep-storage X/data`, releasing a copy deleted the original.

**Found by** the search for bugs at 665e1bf.

**Cause.** Copies have the names of their originals, and nothing checked that the two folders differ.

**Fix.** No node starts if its `data` folder is or holds its deep storage, shares its `segments` with it, or has any cluster's
owner records (`Storage::require_apart_from`). Folders are compared by inode, so links and bind mounts count.

**Test.** `testing/bugs/repro/durable_server_folder_is_deep_storage.py`, and
`a_node_on_a_copy_of_deep_storage_or_with_its_files_in_one_is_refused`.

**Cost.** A new refusal.
