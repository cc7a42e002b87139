# Some Avro decimals were read as text, and Protobuf's extensions were left out

**How it showed.** 0.0049 in a decimal of precision 2 and scale 4 was stored as 1.0, since its one byte is the digit 1. A `big-decimal` was stored as its
bytes. A declared extension was missing from a `json` column.

**Found by** a tester of the clients and of loads.

**Cause.** Avro's parser takes a decimal whose precision does not go with its scale for plain bytes, and we did so with `big-decimal`. A message's
fields do not include its extensions.

**Fix.** Such a decimal's precision is mended before parsing, since reading needs only the scale. One with a negative scale rejects its record. `big-decimal` is
read as a number, and an extension as a field.

**Test.** The script.

**Cost.** Streams change when the upgrade is finished. A column that took such a decimal's bytes as `hex` now gets its digits.
