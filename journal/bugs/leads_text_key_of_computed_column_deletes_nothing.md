# The text of a computed key deleted nothing

**How it showed.** With the key `shop || '-' || id`, the Kafka key `east-1` deleted `east-1-east-1`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A Kafka key was always taken for the formula's inputs.

**Fix.** Whether the Kafka key has the inputs or the results of the key's formulas is part of a reading, and the records with values decide
it.

**Test.** The script of this name.

**Cost.** Not measured.
