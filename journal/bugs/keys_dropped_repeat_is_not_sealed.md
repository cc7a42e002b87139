# A lone dropped repeat was not sealed for a whole chunk

**How it showed.** With `--seal-rows 1`, a partition whose only new record was a repeat stayed unsealed for ten minutes. Its answers were
right.

**Found by** a check of random sequences of changes.

**Cause.** Only stored rows counted towards a seal.

**Fix.** A checkpoint without rows counts as one.

**Test.** The script of this name.

**Cost.** None with the default `--seal-rows`.
