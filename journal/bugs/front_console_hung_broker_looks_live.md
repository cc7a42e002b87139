# The console looked live while its broker hung

**How it showed.** With its broker stopped, Explore went on showing old numbers, undimmed and without an error.

**Found by** a tester of rare uses.

**Cause.** A value was marked only when its refresh failed, and a request has no deadline.

**Fix.** On every page, a value is dimmed below a notice once its refresh has taken 15 s longer than the one before. The request goes on, and its
answer ends that.

**Test.** The script.

**Cost.** None.
