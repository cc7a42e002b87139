# A table was renamed just after its first append

**How it showed.** The rename passed until the append's checkpoint.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The catalog knows only of saved events.

**Fix.** A rename first waits until what the log has is saved, as some updates do.

**Test.** The script of this name.

**Cost.** Renaming a table that can take appends needs the log. One that `CREATE TABLE AS` made does not.
