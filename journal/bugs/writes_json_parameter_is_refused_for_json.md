# A JSON parameter was refused for a json column

**How it showed.** psycopg's `Json` and `Jsonb` needed a cast.

**Found by** the independent search for bugs at 92073b48.

**Cause.** They were read as strings.

**Fix.** They get a cast when the query is written out, as dates do.

**Test.** The script of this name, and `drivers_parameters_agree_with_postgresql`.

**Cost.** Not measured.
