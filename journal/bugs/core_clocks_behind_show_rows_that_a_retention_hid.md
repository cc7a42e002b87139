# Clocks behind show rows that a retention hid

**How it showed.** Rows that a first or shorter retention had hidden at once showed again when all clocks went back, though they lay in those clocks' future.

**Found by** an independent check of the fix for [its sibling](core_clocks_behind_undo_a_shortened_retention.md).

**Cause.** `keeping_expired_rows_hidden` in crates/catalog/src/expiry.rs held the border only for rows that had expired since the clock's start.

**Fix.** It holds the border for any expired row, unless one bears the earlier time out. An update of the table and `set-clock` moved the border without that rule, and now follow it too.

**Test.** The script of this name.

**Cost.** If clocks were ahead at a table's creation, and all its rows lie in the true future, they stay hidden until one is due, an event arrives, or the start is given up, which takes an hour at least.
