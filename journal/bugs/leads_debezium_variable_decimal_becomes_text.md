# Debezium's variable decimals became text

**How it showed.** 125.94 was stored as `12`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The type was a record like any other, whose bytes were taken for text.

**Fix.** Inference and scalar columns read it as a number. Paths and `json` columns go on seeing its fields.

**Test.** The script of this name.

**Cost.** Not measured.
