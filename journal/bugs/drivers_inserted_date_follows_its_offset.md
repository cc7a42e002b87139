# A driver's date followed its offset

**How it showed.** node's pg could store the next day, and JDBC's `setDate` failed outside UTC.

**Found by** the independent search for bugs at 92073b48.

**Cause.** That of `writes_inserted_date_moves_to_another_day`.

**Fix.** Such a parameter now has its column's type, so only its day counts, as in PostgreSQL.

**Test.** The script of this name, and `drivers_parameters_agree_with_postgresql`.

**Cost.** Not measured.
