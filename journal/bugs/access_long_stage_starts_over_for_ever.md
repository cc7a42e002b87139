# A stage of over five minutes began again for ever

**How it showed.** An asynchronous join was thrown away and begun again every 300 s, without any fault.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Every call to a node had the timeout of an ordinary query, and a timeout counted as a failed node.

**Fix.** The calls for a long query's stages, scans and merges may take as long as the query (`QueryOptions::longest_call`). Silent and crawling
servers are found by pings. That timeout had also been all that let jobs and others' joins in, which [swapping](access_long_joins_shut_out_others.md)
now does.

**Test.** The script of this name.

**Cost.** A task that hangs on a server which answers pings holds its long query until that is cancelled or times out.
