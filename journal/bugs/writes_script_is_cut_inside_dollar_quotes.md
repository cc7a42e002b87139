# A script was cut inside dollar quotes

**How it showed.** A script with `$$a;b$$` stopped with a syntax error.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `baton sql` had its own splitter, which knew two kinds of quotes.

**Fix.** `baton sql` splits with the broker's tokens. Its shell also skips the rest of an input after an error.

**Test.** The script of this name.

**Cost.** Not measured.
