# A load obeys its table or refuses

**The problem.** A load guessed three things from values: the unit of the times in a `long` column, whether a file was an export, and whether a bare number
was milliseconds. Each fix of a guess brought its own counterexample, so that eleven scripts were about units alone, and the last of them had no fix:
20,000 ms is as likely after 900 ms as 20 ms is. Now the table says these things, and what it leaves open is refused. The change removed 1,426 lines of the crates' sources and
added 1,169, most of those for the further input below.

## Units

| Option | Why not, or why |
|---|---|
| Compare new and stored values | This was the old way. It refused sound files and let wrong ones pass |
| Record each load's unit in the catalog | It must follow renames, replacements and rollbacks, and knows nothing of old rows. Not built |
| Milliseconds by default | An existing column of microseconds would silently get milliseconds beside them. Not built |
| **A `format` on the column, or a refusal** | Chosen. Such tables need one edit, and then take files in any unit |

Streams without a format keep their schema's unit, since a refusal would stop running tables at an upgrade. So a schema that changes its unit still mixes two.

## Bare numbers as times

A load takes one only if it gives a time from 1990 to 2199. That replaced the weighing of a file's numbers against each other, and the analysis of what
formulas do with them. A column with an `epoch_` format now also takes text, or a file with both could not be loaded at all.

That first rule let -999 to 999 pass as placeholders, and left streams alone, so their seconds still landed in 1970. Both now share one rule.

| Option for streams | Why not, or why |
|---|---|
| The loads' 1990 to 2199 | At an upgrade it would begin to reject times of the 1980s, and `valid_to` columns of 9999-12-31, which nothing else could mean |
| Read seconds by their size, as microseconds are | Milliseconds of early 1970 would silently change their meaning |
| Give existing columns `epoch_ms` at the upgrade | It keeps the wrong rows coming, and the next `table update` from an older file would undo it |
| **Reject what could be seconds of the years 1 to 9999, or lies outside 1800 to 2199** | Chosen. Serial dates and `yyyyMMddHHmm` are in that range too. Dates of birth need a format |

## Exports

Only names decide whether a file could be an export. That asks more often than before, for `LOWER(domain)` too, but a user can predict it. The marks in exported
Parquet and JSON are gone. CSV keeps its mark, since `NaN` there is a double in an export and a missing value elsewhere.

## Names

Rejecting a record whose field differs from its column only by case would never store a wrong value. But at an upgrade, a table with one such column would begin to
reject every event. So the field is read, and the very name wins where both are there. The price is a feed whose `e` and `E` mean different things and that sometimes omits `e`:
its table must declare both.

JSON reads an object a second time, and only if the lookup of a name has met such a field. Names that are in the decoder's cache cost nothing more.

## Cost

These are billions of instructions of `crates/decode/examples/speed` under Cachegrind. Its times varied by 10% and more on a busy machine, and showed nothing.

| | All | JSON's objects | Protobuf's messages | Avro's records |
|---|---|---|---|---|
| Before | 77.4 | 9.88 | 11.84 | 6.30 |
| With a flag for such names in each `Place` | 77.6 | 9.36 | 12.34 | 6.14 |
| With the flag only in the lookup, as it is now | The count did not finish | | | 6.06 |

A 32-bit float gets its shortest digits by trying powers of ten, and through text only if it is tiny or huge. Its cost was not measured by itself.

## Files as people save them

103 variants of a CSV and a JSON file were loaded into a declared and into an inferred table. No number or time was stored wrongly. Inference left whole numbers with no-break spaces or a
typographic minus as text, and gave `12 kg` no note; those were fixed. A space after CSV's separator stays part of a string. Titles, footers and a spreadsheet's
serial dates are refused.

At first `1.250` became 1250 beside any column of decimal commas. A column of pairs such as `"3,17"` looks the same, so the file must now have semicolons too.

Inference joins two spellings of a name only at the end, and only if no record had both. Joining them at first sight would lose the second one's type when a later record has both.

Spark writes `\"` for a quote, but in ordinary CSV `"C:\"` is a whole cell. The first cell that the two read differently decides, and it decides for Spark only if it is
malformed otherwise. So no file that loaded before is read differently, and none is read twice.

## Long decimals, and replacing with a blank file

A Parquet decimal of 123456789012345678.91 became a double. Refusing by the declared precision would refuse `decimal(38,9)` of ordinary prices, so
a load goes by each value: it must be what a query shows of its double. The load checks, since inference sees only Parquet's first rows.

A fraction in text may be a double that was printed with `%.17g` or `%.18e`, so inference also accepts any correct rounding of the double. Other long fractions
make a string, and `baton load` does not create that table unasked. A declared `double` still rounds text and a topic's decimals, as the table file's reference says.
Rejecting those would lose whole events, and need a new decoding.

A replacement by a file without any bytes emptied the table. Refusing every replacement without rows would also end the deliberate ones. So it is refused only if
all its files are blank once decompressed, which is what a failed export leaves. The command checks before the load begins, wherever that then runs.

Two more ways lost digits. Inference missed a long number that had separators. And a `json` column rounded long fractions and ids of 128 bits. Refusing those would leave no way to load
the file, and exact numbers in stored JSON would change how every path is read. So such a number becomes a string, as NaN does, and `JSON_VALUE` reads both alike.

The first fix also took the numbers of JSON in a CSV cell for Parquet's decimals, and refused `[1.2345678901234568e-05]` for a `double[]`. They count as text again.
