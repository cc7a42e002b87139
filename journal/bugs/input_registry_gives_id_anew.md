# An id that a restored registry gave anew was misread for up to 30 s

**How it showed.** The id 1 came to mean a schema with the same two fields in the other order. The next record was stored with its values swapped.

**Found by** reading the fix for [input_registry_bad_answer_is_kept](input_registry_bad_answer_is_kept.md).

**Cause.** A cached schema was asked for again only every 30 s.

**Fix.** It is asked for each time that records have been fetched. A producer has its id before it writes, so that answer is theirs.
A registry that fails still leaves the cached schema in use.

**Test.** The script.

**Cost.** A connection for each checkpoint of each partition, with a request for each schema in it. While a registry hangs, each checkpoint waits 5 s,
also for known schemas. A shorter wait after a timeout would bring the bug back just when it is likely: a restored registry is slow to answer at first.
A record names only an id. So one that was written before the restore, and is read after it, is read by the new schema, as by any consumer.
