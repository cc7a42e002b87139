# A deletion could not read a key that is a record

**How it showed.** With Debezium's `VariableScaleDecimal` as the key, the partition waited at its first deletion, and blamed the topic.

**Found by** reading the code after the earlier fixes.

**Cause.** A Kafka key is read whole, so records that stand for a number or a date stayed objects.

**Fix.** If a key's column finds an object or nothing, the key is read again with such records as scalars. A column with a path into one still sees
its fields.

**Test.** The script of this name.

**Cost.** Such keys are decoded twice.
