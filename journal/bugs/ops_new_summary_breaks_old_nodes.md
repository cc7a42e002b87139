# A summary with STDDEV was committed before old nodes could read it

**How it showed.** Before the finish, `STDDEV(n)` was accepted. Brokers of 0.3.1 then failed every query, and its coordinators could not lead.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A plain summary is stored as text, which each node reads by its own rules. `Format::check` saw only a string.

**Fix.** While a table's definition is checked, it also serialises what each summary's text means. So a function that is added to the plain forms is
held back like any other variant. A rule for `STDDEV` in `rules.rs` was turned down, since the next function would be forgotten in the same way.

**Test.** The script of this name, and `a_summary_is_checked_by_what_its_text_means`.

**Cost.** Such a summary is refused until the finish. Nothing outside an upgrade.
