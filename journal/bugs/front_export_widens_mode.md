# An export made a private file readable

**How it showed.** A file of mode 0600 was replaced by one of 0644.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The new file always got the default mode.

**Fix.** It is private while it is written, and then takes the owner, group and mode of the file that it replaces. A symbolic link
is followed.

**Test.** `commands/round_trip.rs`.

**Cost.** None.
