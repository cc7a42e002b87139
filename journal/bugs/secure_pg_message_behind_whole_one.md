# PostgreSQL messages that stalled directly behind a whole one got all queries refused

**How it showed.** On many connections, a user without rights sent a whole long message and the start of another. The admin's query got 429.

**Found by** a review of the fix for [secure_pg_begun_messages](secure_pg_begun_messages.md).

**Cause.** The second message kept the first one's memory, and so took no share.

**Fix.** A long message's memory is always given back before the next is read. A connection reads at most 16 KiB at once, which bounds what
it has of the next message by then.

**Test.** The script.

**Cost.** A long message takes more reads, and each of a series waits for its own share. Speed was not measured.
