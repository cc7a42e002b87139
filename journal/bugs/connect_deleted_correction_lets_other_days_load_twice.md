# Deleted correction lets other days load twice

**How it showed.** after one day of an object was corrected by `--replace` and then deleted, the object is loaded again whole, and its other days
count twice; 0.4.0 left it out.

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: in crates/catalog/src/loaded_objects.rs, a correction whose own time is deleted removes the object from those found, without
asking whether the earlier load has rows outside the time that was replaced.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
