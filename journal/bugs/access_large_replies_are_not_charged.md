# Writing replies was not charged

**How it showed.** A user with 0.02 cores took about a core of the broker by fetching a large cached result, and was never refused.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the query itself ran under its user's account.

**Fix.** The writing of rows does too: on all HTTP routes for queries, for kept results and exports, and over PostgreSQL's protocol.

**Test.** The script of this name.

**Cost.** Two more reads of the thread's clock for each reply to a client with a token. Not measured.
