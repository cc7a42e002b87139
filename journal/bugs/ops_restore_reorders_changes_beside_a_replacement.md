# A restore repeated a replacement too early

**How it showed.** A deletion that had ended during a replacement was repeated after it, and removed half of its rows. A replaced load came back.

**Found by** an independent test of the restore.

**Cause.** A replacement has the offsets of its beginning but takes effect at its end, and its line showed only one of the two.

**Fix.** The line has the version at which it began. The guide keeps its place with an open load, whose fence the repeat takes over, as it does for a replacement that a backup interrupted.

**Test.** The script of this name.

**Cost.** Three more steps, in that case only.
