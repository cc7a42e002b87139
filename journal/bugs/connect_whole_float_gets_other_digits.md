# A whole float got other digits

**How it showed.** A 32-bit float of exactly 1073741824 was stored as 1073741800, also in a `long`.

**Found by** an independent test of the loads.

**Cause.** A float became the double of its shortest digits, padded with zeros.

**Fix.** A whole float that fits a `long` keeps its value, unless it stands for a number of at most six digits, which any float keeps. So 3e10 still equals its literal, as 0.4.0 promised.
Streams change at the finish of the upgrade, so that a lost tail is rebuilt alike.

**Test.** The script of this name. A unit test in `decode/src/numbers.rs` tries the powers of two.

**Cost.** A float that was made of 1234567000 is stored as the 1234567040 that it is. Nothing tells the two apart.
