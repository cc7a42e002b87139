# Other staging folders counted twice

**How it showed.** `dt=2026-01-02T10.tmp` and `country=DE._COPYING_` were loaded before and after they were renamed.

**Found by** an independent test of the loads.

**Cause.** A partition's folder counted as unfinished only if its value had nothing but digits and hyphens.

**Fix.** A value with a time of day counts too, and so does any value before an ending that is no word, such as `._COPYING_`. Only text before `.tmp` or `.inprogress`
is [unclear, and refused](connect_staging_folder_of_text_counts_twice.md).

**Test.** The script of this name.

**Cost.** None.
