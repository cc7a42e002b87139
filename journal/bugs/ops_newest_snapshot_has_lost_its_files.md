# The newest snapshot had lost its files

**How it showed.** After one row was erased, going back to the newest snapshot lost the 999 others.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A snapshot could be an hour old, while replaced files go after ten minutes.

**Fix.** A snapshot is stored when a file that the newest one may need is half way through its grace. Making deletions wait for it was turned down: a
full deep storage could then never be freed, and erasures would be late. So the newest snapshot can still lack files while none can be stored.

**Test.** The script of this name.

**Cost.** A cluster that rewrites files stores a snapshot at least every half `--garbage-grace`.
