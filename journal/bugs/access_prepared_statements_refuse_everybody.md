# One reader's prepared statements got everybody refused

**How it showed.** 900 idle sessions with 200 KB of statements each filled a broker's memory for requests.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Small reservations may take the last of that memory, and nothing bounded a user's sum.

**Fix.** Beyond 16 KiB for each session, small statements count against their user's share, which is a quarter of that memory. All users together get
three tenths (`Session::keep`).

**Test.** The script of this name.

**Cost.** A further statement of such a user is refused. Speed not measured.
