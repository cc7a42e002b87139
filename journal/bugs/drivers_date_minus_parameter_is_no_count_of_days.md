# A date minus a parameter was no count of days

**How it showed.** Through asyncpg, `due - $1` gave 864000000 for 10.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The planner took the parameter for a date, and the description turned every date into a timestamp.

**Fix.** It stays a date.

**Test.** The script of this name, and `drivers_parameters_agree_with_postgresql`.

**Cost.** Not measured.
