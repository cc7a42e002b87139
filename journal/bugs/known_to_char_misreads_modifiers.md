# TO_CHAR misread three modifiers

**How it showed.** `MSTH`, `TZMTH` and `FMTZM` differed from PostgreSQL's.

**Found by** the independent search for bugs at 92073b48.

**Cause.** They were treated like those of other fields.

**Fix.** A literal template with one is refused. None has a use, and writing them otherwise would change what stored expressions give.

**Test.** The script of this name.

**Cost.** None.
