# New refusals broke stored views

**How it showed.** A view with a `JOIN` whose condition stood in `WHERE` failed after the upgrade. No release had this.

**Found by** an independent check of that fix.

**Cause.** A view's text is checked at each use.

**Fix.** The three refusals of forms that can be meant are in `parse/slips.rs`, which checks only a client's text.

**Test.** The script of this name.

**Cost.** A stored view with such a slip keeps its answer.
