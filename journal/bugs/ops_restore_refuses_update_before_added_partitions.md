# A logged update was refused for its partitions

**How it showed.** After a restore, each logged file from before partitions were added got "removing partitions would lose their events".

**Found by** an independent test of the restore.

**Cause.** A restored table gets its built-in partitions back at once.

**Fix.** A held table keeps its partitions if a file names fewer. Without a hold, that is refused as before.

**Test.** The script of this name.

**Cost.** The refusal now comes from the cluster, not from the command.
