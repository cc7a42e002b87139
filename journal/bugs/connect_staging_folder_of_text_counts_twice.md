# A staging folder of a text's partition counted twice

**How it showed.** `country=DE.tmp` was loaded, and again as `country=DE`.

**Found by** a reading of earlier fixes.

**Cause.** Its name does not tell it from a value such as `file=a.tmp`, and the load took it for one.

**Fix.** The load is refused until the folder is renamed, or the command names a folder with that field and ending. Leaving it out would lose real partitions.
Objects that are loaded already cause no refusal.

**Test.** The script of this name.

**Cost.** A folder whose values end so needs one more argument.
