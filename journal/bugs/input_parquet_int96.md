# INT96 times outside 1677 to 2262 wrapped round

**How it showed.** 9999-12-31 was stored as 1816-03-29.

**Found by** the search for bugs at 665e1bf.

**Cause.** Arrow reads INT96 as nanoseconds in 64 bits, with wrapping arithmetic.

**Fix.** Every reader of a footer gets a schema with microseconds for each INT96, at any depth (`import/src/input/int96.rs`).

**Test.** The script of this name.

**Cost.** An INT96 that goes into a string, a long or JSON has microseconds, where it had nanoseconds.
