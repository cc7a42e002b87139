# Decoders and shaping

Baton took only flat JSON, parsed inside `segment`. A first user's OpenRTB requests were all rejected, and so were OpenTelemetry,
Avro and Protobuf. The aims: all of those, flat JSON no slower than before, and the others at half its bytes a CPU second.
[docs/guides/ingesting.md](../docs/guides/ingesting.md) describes what was built.

`cargo run --release -p baton-decode --example speed` repeats the figures. It makes a checkpoint of 20,000 made-up rows in each format,
and takes the best CPU time of 100 rounds. *Decoded* ends when the rows are in columns with their dictionaries, and *written* when the file is
encoded too. Below are the medians of four runs on an idle AMD EPYC.

## Our JSON parser, or a crate

Commit a595bc3 has a decoder on each of four crates, and the next commit removes them. Each fed the same writer, skipped what no column wants,
copied no string without escapes, and remembered the order of an object's members. All gave the same file, byte for byte.

| Decoded, ns a row | Flat JSON | OpenRTB | Both, with `target-cpu=native` |
|---|--:|--:|--:|
| **Ours** | **772** | **1,011** | 819, 1,073 |
| sonic-rs 0.5 | 1,075 | 1,254 | 1,068, 1,172 |
| jiter 0.21 | 1,102 | 1,393 | 1,093, 1,368 |
| serde_json | 1,199 | 1,378 | 1,180, 1,377 |
| simd-json 0.19 | 1,230 | 1,469 | 1,214, 1,443 |

We keep ours. The best crate takes 1.4 times as long on flat events and 1.25 times on nested ones, though about half of each figure is storing
the values, which is the same for all. Ours matches `,"name":` against the bytes that stood there in the record before, in one comparison,
so it seldom parses a name. Records of some hundred bytes are also too short for a SIMD pass to pay. Built for this processor alone, which
our binary is not, sonic-rs comes within a tenth on OpenRTB.

## Each format

| | Bytes a row | Decoded, ns a row | Written, ns a row | Decoded, MB/s | Of flat JSON's bytes |
|---|--:|--:|--:|--:|--:|
| Flat JSON in release 0.2 | 328 | 759 (692 to 776) | 964 (883 to 977) | 432 | |
| Flat JSON | 328 | 772 (759 to 784) | 928 (917 to 938) | 425 | |
| OpenRTB, exploded | 381 | 1,011 | 1,123 | 377 | 0.89 |
| The flat events in Avro | 86 | 692 | 847 | 124 | **0.29** |
| The flat events in Protobuf | 104 | 863 | 1,020 | 121 | **0.28** |
| OpenTelemetry's spans, with a `json` column | 194 | 2,767 | 2,960 | 70 | **0.17** |

The first line is the same loop over `Rows::push_json_from` at a3c578e. The spans' table is that of the example without its computed column.

**Avro and Protobuf miss the aim.** They give about as many rows a second as JSON does, from a quarter or a third of the bytes. Storing a row takes
about 350 ns in any format, so Avro would have to be read in 50 ns for its bytes to reach half of JSON's. Spans are slower for a reason of ours: their attributes are written as JSON,
which is then parsed again to make it canonical.

**Flat JSON was at first a fifth slower,** at 794 ns against 656 on a busy machine. A record is now staged before it is stored, so that it can be exploded, filtered or rejected whole.
The time came back by storing 128 rows at once, a column at a time (`segment/src/rows/values.rs`), keeping the parser's position in a register, and growing small dictionaries fourfold.
We had guessed that cache misses in the dictionaries were the cost, but prefetching for smaller dictionaries changed nothing. `baton load` hands over its lines
singly, to name the one that fails, and that loop is still about 8% slower than in 0.2 (887 ns written against 823, on a busy machine).

## What the crates do for Avro and Protobuf

`apache-avro` parses Avro's schemas, and `protox` compiles `.proto` files. The records are walked by our own code, since those crates' readers build a tree of owned values for
each record, unwanted fields included, and do not bound what a record grows to. We did not time them. Tests compare our reading with theirs on random records.

Confluent's Python serialisers showed one mistake. They name a message by its position, counting the entry types of maps, which we did not count. As far as we know,
a registry returns such a schema with those types written out, so we now count them where the text has them. No real registry was at hand to confirm that.

## The same rows again

A lost checkpoint is rebuilt from the log, perhaps after the table file has changed. A definition's number in each checkpoint would have cost bytes in every commit.
Instead the catalog keeps a replaced definition with each partition's `saved` at that commit, until `cut` has passed it (`catalog/src/source.rs`). The same commit makes any checkpoint by the
old definition stale. Limits count bytes and steps, never time, and a batch whose expression fails is halved until the record is found, so no record's fate depends on its neighbours.

A registry that does not answer stalls the partition, because rejecting would turn a short outage into many rejected events. A schema that it does return, but that we cannot compile, at first stalled too.
One record could then stop a partition for good, so it is now rejected.

## What hostile input found

| Input | Effect | Now |
|---|---|---|
| A Protobuf option nested 200,000 deep | The compiler overflowed its stack. A record could name such a schema, and end each ingester that read it | Refused after parsing, before compiling |
| A package or namespace of 400 KB, with thousands of types | Each type copied the name, for gigabytes | A full name has at most 512 bytes |
| One field declared 50,000 times (found by [fuzzing](../docs/development/fuzzing.md)) | Over a minute, as each error searched the file for its line | Large files' errors have no lines |
| 32 partitions of records that each explode into 900,000 rows | Ingesters with `--memory 1GiB` took 1,630 MiB | 640 MiB: a checkpoint reserves memory as it grows (`Headroom` in `ingest/src/memory.rs`) |

Rebuilding a lost file from the log does not reserve memory in that way.
