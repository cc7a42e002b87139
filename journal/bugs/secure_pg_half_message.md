# Half a PostgreSQL message held memory for good

**How it showed.** A user without rights sent five bytes on each of 150 connections, and every query got 429 until a restart.

**Found by** the search for bugs at 665e1bf.

**Cause.** Memory was reserved by the announced length, and the rest had no deadline.

**Fix.** Memory is reserved once 16 KiB have come, and the message then has the time that an HTTP body has. Connections have TCP
keepalive. For messages that stall later, see `secure_pg_begun_messages`.

**Test.** The script.

**Cost.** A long message that stalls for 20 s ends its connection.
