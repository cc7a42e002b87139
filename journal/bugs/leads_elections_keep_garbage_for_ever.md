# Elections keep garbage for ever

**How it showed.** While the only coordinator is restarted more often than every one and a half --garbage-grace, an erased value's file stays in deep
storage.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: `Garbage` in crates/coordinator/src/condemned.rs is only in the process's memory, and its first sweep waits half a grace.

**Fix.** A coordinator keeps its queue of garbage, its record of heads and the time to its next sweep in its own folder, as ages. The next process
goes on from there, so no wall clock is trusted. The file counts only under the same owner of deep storage, and only for files that the catalog's head
does not use.

The catalog was rejected as the place for the queue, since it can have millions of files and would be in every snapshot.

**Test.** The script of this name.

**Cost.** One small write every 10 s on each coordinator. A coordinator that loses its folder at every restart still begins anew.
