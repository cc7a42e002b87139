# SQL dropped the microseconds of a version

**How it showed.** An older version won, if it was a `TIMESTAMP` literal or a cast in an `INSERT`, or if an `as` parsed it from a text.

**Found by** a reading of earlier fixes.

**Cause.** SQL's timestamps have only milliseconds.

**Fix.** For `INSERT`, [that for parameters](keys_insert_parameter_drops_microseconds.md). A text that an `as` parses gets a twin with its nanoseconds, as a timestamp does.

**Test.** The script of this name.

**Cost.** A key that is parsed from a text now rejects finer digits too, in a new table. A pattern with a dot or a comma before the seconds still gives only milliseconds.
