# An update hid rows that its dry run had not counted

**How it showed.** An update took `keep.raw` out and set a retention. Its dry run counted no rows, so the command did not ask, and three rows were hidden.

**Found by** a tester of the core promises.

**Cause.** The dry run rounded the new border down to midnight, since that day was closed. The commit first reopens the days without a leaf, and then rounds by chunks.

**Fix.** If the update takes `keep.raw` out, the dry run takes only rolled-up days for closed.

**Test.** The script.

**Cost.** None.
