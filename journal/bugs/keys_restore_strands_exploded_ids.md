# After a restore, a table with exploded ids never got its partitions back

**How it showed.** It read nothing, refused appends, and showed no problem.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The coordinator's update was refused, since such ids cannot follow their records to new partitions.

**Fix.** One commit now removes `dedupe`, adds the partitions and adds `dedupe` again, which is how the table had got them.

**Test.** The script of this name.

**Cost.** As the first time, that forgets the ids. It does so as of the backup, so a repeat of an event from just before the backup can
count.
