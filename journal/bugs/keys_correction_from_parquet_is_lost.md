# A correction that was loaded from Parquet was lost

**How it showed.** A row that was queried, corrected in pandas and loaded kept its wrong value. No release had this.

**Found by** an independent test of the fixes to keys.

**Cause.** A loaded version in microseconds counted as exact, though its finer digits were only padding.

**Fix.** A loaded version counts as rounded if its finer digits are all 0, as an inserted one does.

**Test.** The script of this name.

**Cost.** A loaded version that really is a whole millisecond replaces a newer one of that millisecond from an earlier load or event, as in 0.4.0. Within one load the finer one still wins.
