# A deletion from the future removed a later row

**How it showed.** A key was deleted by a producer whose clock was ahead, made again, and updated in another partition. Its row vanished. No release had this.

**Found by** an independent test of the fixes to keys.

**Cause.** The deletion kept its timestamp, though a row with an earlier one had followed it in its partition.

**Fix.** Such a row lowers the time of the deletion to its own.

**Test.** The script of this name.

**Cost.** None. If the update is read before the deletion, the wrong timestamp still decides.
