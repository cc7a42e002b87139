# A missing semicolon swallowed the next statement

**How it showed.** `BEGIN` without a semicolon, and then an `INSERT`, succeeded and stored nothing.

**Found by** an independent test of the clients.

**Cause.** That of `drivers_insert_after_begin_is_dropped`.

**Fix.** `Command::read` refuses a second statement, and every token that a command's grammar leaves over.

**Test.** The script of this name, and `nothing_may_follow_a_command`.

**Cost.** Not measured.
