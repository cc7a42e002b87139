# An option with -c in its value refused the connection

**How it showed.** `options='-c application_name=etl-cron'` gave an error.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The text was split at every `-c`.

**Fix.** It is split at spaces, with PostgreSQL's backslash escapes and its form `--name=value`.

**Test.** The script of this name, and the test in `settings.rs`.

**Cost.** Not measured.
