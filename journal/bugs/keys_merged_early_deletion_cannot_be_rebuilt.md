# A merged checkpoint with an early deletion could not be rebuilt

**How it showed.** After its file was lost, the table did not answer, although Kafka had all records.

**Found by** reading the code after the earlier fixes.

**Cause.** The merge kept the findings of its first value, which forbade the deletion that had been saved before it.

**Fix.** If the rows differ, the rebuild tries once more without findings. The digest decides.

**Test.** The script of this name.

**Cost.** A rebuild that fails reads the log twice.
