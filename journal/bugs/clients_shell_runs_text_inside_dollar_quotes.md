# The shell ran text inside dollar quotes

**How it showed.** A `SELECT` with `DROP TABLE` in a literal dropped the table.

**Found by** an independent test of the clients.

**Cause.** That of `writes_script_is_cut_inside_dollar_quotes`.

**Fix.** `baton sql` splits with the broker's tokens. Its shell also skips the rest of an input after an error.

**Test.** The script of this name.

**Cost.** Not measured.
