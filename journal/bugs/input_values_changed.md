# Some rarer values were stored as others

**How it showed.** Long numbers in arrays were rounded, `BC` was dropped, a name given twice mixed its values, an `INTERVAL` lost
its months, and a column that was widened twice had both `5` and `5.0`.

**Found by** the search for bugs at 665e1bf.

**Cause.** Arrays passed through doubles, any word after an offset was a zone, earlier cells stayed, Arrow reads only part of an
interval, and each stored column was cast straight to the newest type.

**Fix.** With the new `Decoding`, elements convert from their digits, `BC`, `BCE`, `AM` and `PM` after an offset are rejected, and
a repeated member withdraws its cells and rows, in objects, maps and lists of keys. Loads always use it. `INTERVAL` is refused. A
widened column is cast through each type that it has had.

**Test.** The script of this name, and `decode/tests/decode/decodings.rs`, which pins the old decoding too.

**Cost.** Format 8. A `string[]` now keeps `1.50` where it had `1.5`. For columns that an earlier release widened, see
`upgrade_twice_widened_column`. Speed not measured.
