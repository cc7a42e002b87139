# A fold forgot when a deleting change was logged

**How it showed.** As in [the bug without a fold](keys_tie_brings_deleted_row_back.md).

**Found by** trying variants of that bug.

**Cause.** A file of deletions had only the timestamp of a record without a value.

**Fix.** It has the winner's timestamp and partition too. Older files lack them, and go by the order of saving.

**Test.** The script of this name.

**Cost.** Two more numbers for each remembered deletion.
