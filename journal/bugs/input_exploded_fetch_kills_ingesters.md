# One fetch of exploded records killed every ingester

**How it showed.** 72 records of 1 MB each, compressed to 70 kB, gave more rows than a checkpoint's file can hold, and each
ingester panicked in turn.

**Found by** the search for bugs at 665e1bf.

**Cause.** A checkpoint ends only between fetches, and Kafka's reader took 512 records before it looked at their size.

**Fix.** The consumer keeps what it has taken beyond a fetch's size for the next one.

**Test.** The script, and `a_fetch_is_bounded_in_bytes_...` in `crates/log/tests/logs/kafka.rs`.

**Cost.** Not measured.
