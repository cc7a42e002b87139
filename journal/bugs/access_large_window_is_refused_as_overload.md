# An idle broker refused a window's export as overload

**How it showed.** Results of 90 and 320 MB were exported, and one of 180 MB always got a 429.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The encoded and the decoded result had a reservation each, and the second took the first for another request's.

**Fix.** They share one, from which each page is released once it is decoded. If that does not fit, the result is streamed.

**Test.** The script of this name.

**Cost.** Not measured.
