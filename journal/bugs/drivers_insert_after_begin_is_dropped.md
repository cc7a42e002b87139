# A prepared text ran only its first statement

**How it showed.** `BEGIN; INSERT ... $1; COMMIT` succeeded and stored nothing.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Session commands were recognised by their first words, and the rest was ignored.

**Fix.** `Command::read` refuses a second statement, and every token that a command's grammar leaves over.

**Test.** The script of this name, and `nothing_may_follow_a_command`.

**Cost.** Not measured.
