# `rows_gone` told whether a hidden row passes a summary's filter

**How it showed.** A table declared a summary `where kind = 'secret'`. A user with a row filter asked a rolled-up day for those rows by the
minute, and got an empty answer if no tenant had any, but `rows_gone` if another tenant had.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A leaf without a section for such a summary is known to have no matching row, so it answered for any buckets.

**Fix.** Under a row filter, such a leaf answers only for the buckets for which it would if it had the section.

**Test.** The script, which also compares the replies of two such tables to generated queries.

**Cost.** Those users get `rows_gone` in place of some empty answers. The leaf is still not read, which shows in the time, and in `missing`
while no node can read it.
