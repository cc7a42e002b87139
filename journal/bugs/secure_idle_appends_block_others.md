# Appends without a body held up everybody's appends

**How it showed.** Three chunked requests that sent nothing stopped other users' appends for a minute.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each reserved memory for the largest body before any of it had come, and others queued behind it.

**Fix.** Nothing is reserved before a body's first 4 KiB. One user's unfinished bodies may hold or wait for three quarters of the
memory, so sending one byte does not help either. See `stalled_appends_of_several_users` for more users. A body that needs over a quarter still
waits behind one.

**Test.** The script, and `one_users_stalled_appends_do_not_hold_up_anothers`.

**Cost.** One user has a quarter less memory for bodies that are arriving. Not measured.
