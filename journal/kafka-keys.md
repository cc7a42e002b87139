# Which row a record without a value deletes

**The problem.** A Kafka key's format was guessed from its bytes. The Avro of 25 is the text `2`, so a deletion of 25 removed row 2. The text `"a"` removed row `a`, and
the keys of `LongSerializer` were rejected.

| Option | Why or why not |
|---|---|
| A format that follows from the source's | Text keys beside Avro values are as common as Avro keys, so either default deletes wrong rows |
| Read the key in all formats, and go on only if they agree | It needs no state. But any bytes are some string, so every Debezium topic with a string key would wait |
| Reject what is unclear | The row would stay, and a table with a key cannot replay rejected records |
| Narrow the possible formats with every record | Each key would be decoded up to five times, and a producer could never change its format |
| Store each row's Kafka key, and delete by its bytes | That is Kafka's own rule. But loaded rows have none, and it needs a second index |
| **Go by the last stored record with a value** | Chosen. Its Kafka key must give its own row's key, after the columns' formulas. Only the record before a deletion and the last of each batch are examined |

None of the others was built. The formats are a function of the log up to an offset, so checkpoints may end anywhere. Each checkpoint saves them, for a new leader and for a rebuild.

- Deletions before a partition's first value go by that one, and wait for it unless they can be read in only one way. A binary number alone is not enough, since any eight bytes are one.
- If the last record's Kafka key gives its key in no format, the topic may be keyed by something else, such as an order's customer. Its deletions wait for `source.key_format`.
- A value without a Kafka key shows only that deletions are sent apart. Those may be text, JSON or in the source's format, and wait if that leaves two keys.
- With a registry, a key that fits no other format and starts with a schema's id is taken to be in the values' format, without being decoded. Asking the registry for every key
  would ask it for a new id with each large binary number.

**What is left.** If producers write one partition's keys in two formats, a deletion that is valid in both goes by the last value. To Kafka those bytes are that key too.
And a value whose Kafka key fits two formats by chance makes the deletion right after it wait, as the text `28` does beside an Avro schema of two longs.

## Every record is checked

Going by the last record failed in a dozen set-ups, which `bugs/keys_chance_match_ends_the_doubt.md` and its neighbours describe. `Decoding::V0_4_1` takes the option
that was turned down above, with two changes that answer its objections.

- A key is first read only in the ways that fit all earlier records, which is usually one. The others are tried if that fails.
- A partition keeps three sets: the readings that fit every record, those that fit some, and those that gave a record another row's key. Only the last forbid a
  deletion, so a producer can still change its format if the two cannot be confused.

A reading is a format, and whether the Kafka key has the inputs or the results of the key's formulas. A declared format is checked too. The Kafka key is decoded to the
same tokens as a value, and converted by the same code, instead of passing through JSON.

Requiring `key_format` in every definition was turned down. It would stop every existing table, and most of the faults were not in the format but in what the key means,
which only the comparison shows. The earlier code stays in `kafka_key/v0_4`, since its checkpoints must be rebuilt by it.

**What is left.** While the topic has no value at all, a deletion that can be read in only one way goes ahead unchecked. It can remove only rows from elsewhere, such as a load.
