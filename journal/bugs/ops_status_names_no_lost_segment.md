# A segment could be lost without any problem in the status

**How it showed.** All its copies were gone, and the status said only `under_replicated`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The sweep looked only for segments without holders.

**Fix.** It reports every segment that deep storage lacks, until a server has put it back.

**Test.** The script of this name.

**Cost.** A file that a server puts back may be reported until the next sweep. `sys.segments` still lists the servers that should hold a lost one.
