# A restore repeated a replacement that had been rolled back

**How it showed.** The guide's new steps removed saved events. No release had this.

**Found by** an independent check of the restore's fixes.

**Cause.** A rollback had no line in the coordinator's log.

**Fix.** It has one, and the guide says to repeat it. A drop still has none, which the guide says.

**Test.** The script of this name.

**Cost.** None.
