# The tuned layout was shown to a user with a row filter

**How it showed.** `GET /v1/tables/T?tuned_layout=true` gave such a user the sort columns and indexes that tuning had chosen from everybody's
queries, which `sys` keeps from it.

**Found by** a review of the routes' guards.

**Cause.** The option was made for `baton load`, on a route that asks for any right on the table.

**Fix.** The option needs the right to write, or to read the whole table.

**Test.** `testing/bugs/repro/secure_tuned_layout_shows_others_columns.py`.

**Cost.** None. A user with a row filter cannot load.
