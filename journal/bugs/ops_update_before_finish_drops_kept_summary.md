# An update gave an unchanged summary another meaning

**How it showed.** A column was added before the finish. Days that were rolled up afterwards lacked the summary that earlier days had.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each update compiled all summaries' texts again.

**Fix.** `TableSpec::succeeding`, through which every update goes, hands a stored summary on if its text is the same and its columns have the same
names and types. Only the finish gives a text a new meaning. Refusing updates until the finish was turned down, since a cluster may run so for as long
as it likes.

**Test.** The script of this name.

**Cost.** None. Updates compile less.
