# Elections keep garbage for ever

**How it showed.** While the only coordinator is restarted more often than every one and a half --garbage-grace, an erased value's file stays in deep
storage.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: `Garbage` in crates/coordinator/src/condemned.rs is only in the process's memory, and its first sweep waits half a grace.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
