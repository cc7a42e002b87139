# One user's idle sessions shut everybody out of PostgreSQL's port

**How it showed.** Beside one reader's 2,000 idle sessions, no other login got an answer. Dropping the user freed none.

**Found by** a review of the pools that users share.

**Cause.** Sessions had no owner, are never closed for a new connection, and looked at their token only for a statement.

**Fix.** `postgres/shares.rs` refuses a login beyond a share for each subject, each user and all users together. `TokenWatch` closes a session within 10 s
once its user is dropped, or its token replaced or distrusted.

**Test.** The script of this name.

**Cost.** One user gets 1,500 sessions on a broker instead of 2,000.
