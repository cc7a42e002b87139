# Repeated replacements kept erased rows

**How it showed.** In a table with a key that was replaced in every rollback window, erased values and masks stayed for good.

**Found by** the independent search for bugs at 92073b48.

**Cause.** No fold runs while a replacement can be undone, and only a fold released files and tombstones.

**Fix.** From format 10 on, a final replacement releases what earlier ones had spared, and a tombstone goes once no file is older than it.
Folding anyway was turned down, since that ends the rollback.

**Test.** The script of this name.

**Cost.** None.
