# PostgreSQL messages that stalled after 17 KB got all queries refused

**How it showed.** A user without rights began long messages on 153 connections, and the admin's queries got 429 while they stalled.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Once 16 KiB had come, a message reserved memory for all that it announced, and nothing bounded the sum.

**Fix.** Messages that are still arriving take shares as uploads do, of half of the memory for requests.

**Test.** The script.

**Cost.** Fewer long messages arrive at once, and one that waits a minute for its share is refused. Speed was not measured.
