# Inference said nothing of Kafka keys

**How it showed.** A table's `key` and `key_format` had to be guessed.

**Found by** reading the code after the earlier fixes.

**Cause.** Inference looked only at values.

**Fix.** It tries each column as the key, by the ingesters' own check, and names those that fit and their format in a note. The table file does not
get them, since most keyed topics hold events, which a key would collapse.

**Test.** The script of this name.

**Cost.** The sample is decoded once more for each column.
