# Large keys and headers of Kafka's records took an ingester past its memory

**How it showed.** While a partition waited for its schema registry, an ingester fetched ahead all the records with a key or a
header of 900 kB, and passed its `--memory`.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** librdkafka limits a consumer's queue by the number of its records and the size of their values alone.

**Fix.** The linker sends the call that makes a queue's entry through `log/src/kafka/inflation.rs`. An entry now counts for its key too,
and for what earlier replies held beside keys and values.

**Test.** The script.

**Cost.** It depends on a fourth internal function of librdkafka, and holds on Linux only. A consumer of tiny records fetches a little
less far ahead. Its speed was not measured.
