# Fetched checkpoints ended a server

**How it showed.** With a thousand checkpoints a second, a server ran out of mappings.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each fetched file was kept for two minutes after its last use, however many there were.

**Fix.** At most 16,384 are kept, and the least recently used go first.

**Test.** The script of this name.

**Cost.** None.
