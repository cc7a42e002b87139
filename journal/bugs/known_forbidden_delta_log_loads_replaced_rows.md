# A log that could not be looked for went unmentioned

**How it showed.** Keys for one folder of a Delta table loaded its replaced rows.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A forbidden listing counted as empty.

**Fix.** A load of Parquet says that it could not look. Nothing tells such a folder from plain Parquet, and a refusal would stop every load
with narrow keys.

**Test.** The script of this name.

**Cost.** Not measured.
