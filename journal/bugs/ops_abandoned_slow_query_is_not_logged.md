# A query whose client left was neither logged nor counted

**How it showed.** A query of 2.8 s left no trace.

**Found by** an independent test of the operator's tools.

**Cause.** That was done after an `await`, which a dropped request never passes.

**Fix.** A value that is dropped with the request does it.

**Test.** The script of this name.

**Cost.** None.
