# A local time parameter moved in a skipped hour

**How it showed.** 02:30 under `AT TIME ZONE` became 03:30 if the session's zone skipped it.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A `timestamp` became an instant before it was planned.

**Fix.** It keeps its text if the instant would not give that back.

**Test.** The script of this name.

**Cost.** Not measured.
