# The harder target

## The question

The harder target is 10 million events a second on 1,000 partitions, and 100,000 queries a second from 100,000 tenants. One machine gave us [slopes](many-partitions.md),
but even a tenth of it needs about 15 cores for the stream and 50 for the queries. So we do not know what share passes, on how many cores, or what gives way next.
Nor can one machine show whether the faults that [failed the first target](the-target.md) are mended, since its nodes share a kernel and have no network between them.
