# A key from JSON_VALUE rejected every deletion

**How it showed.** Each record without a value was rejected, and its row stayed.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The key's value was put into the formula's input, and computed a second time.

**Fix.** Whether the Kafka key has the inputs or the results of the key's formulas is part of a reading, and the records with values decide
it.

**Test.** The script of this name.

**Cost.** Not measured.
