# `baton user limit` failed on a broker of 0.3.1

**How it showed.** It was refused although it set nothing new.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The command sent the new limits as nulls.

**Fix.** It sends only the limits that it was given, which means the same.

**Test.** The script of this name.

**Cost.** None.
