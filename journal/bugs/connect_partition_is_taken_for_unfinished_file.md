# A partition was taken for an unfinished file

**How it showed.** `event=refund.partial/` was left out. It came with the fix of `leads_half_copied_file_counts_twice`.

**Found by** an independent test of the fixes to the loads.

**Cause.** Any name was judged by its ending.

**Fix.** A folder with `=` is never unfinished. A file with one still can be.

**Test.** The script of this name.

**Cost.** Not measured.
