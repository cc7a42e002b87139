# Inference swapped day and month, made dates of codes and dropped elements

**How it showed.** Twelve American months became twelve days of January, the invoice `2024-001` a date, and one of two
`Set-Cookie` pairs vanished.

**Found by** the search for bugs at 665e1bf.

**Cause.** Only slashes were tried both ways round, all of ISO 8601 was taken for a time, and keys were not looked at.

**Fix.** Dashes and dots are tried both ways too. Without a time of day, only a plain date is one. `2024-01` needs a name like a
time's, and `12E3` is text. A list becomes an object only if all its keys were seen to be distinct strings, so never for Parquet.
For a topic that rests on the sample, and a note says so.

**Test.** The script of this name, and `import/tests/infer.rs`.

**Cost.** Dates such as `01.02.2026`, with no day above 12, need `--time-format`.
