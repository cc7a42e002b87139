# The gauge behind the page read 0 during an outage

**How it showed.** Events had waited for 30 s, and `baton_table_unsaved_seconds` was 0.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It took its time from the tail's last entry, and a tail that was handed off has none.

**Fix.** For such a tail it gives the time since the broker last knew the table to be fresh. A time in the catalog would have needed a new field.

**Test.** The script of this name.

**Cost.** After a broker's restart that time starts again from 0.
