# A compressed file of empty cells emptied a table

**How it showed.** `--replace` took a file that had only `""`. It came with the fix of `connect_empty_compressed_part_fails_folder`.

**Found by** an independent test of the fixes to the loads.

**Cause.** The survey and the guard of replacements disagreed on what is blank.

**Fix.** Both ask `Input::is_blank`.

**Test.** The script of this name.

**Cost.** Not measured.
