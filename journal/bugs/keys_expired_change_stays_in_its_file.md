# An expired change stayed in its file

**How it showed.** In a large table with a key, a streamed row stayed in deep storage after `deleted_before` had passed it.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the base's files were looked at for expired rows.

**Fix.** Files of changes count too. Since changes of expired rows can keep coming, that folds a base about once for each `--expiry-undo` at
most.

**Test.** The script of this name.

**Cost.** Those further folds.
