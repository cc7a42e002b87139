# Above a join, LATEST took the other table's time

**How it showed.** A `WITH` query of orders left out their `__time`, and was joined to users. `LATEST(cost)` then went by the users' time.

**Found by** an independent test of queries.

**Cause.** Nothing was checked if the join had only one `__time`.

**Fix.** It was first closed as no bug, since `LATEST(name) FROM events JOIN (SELECT id, name FROM campaigns)` has the same form and means the other
time. For that very reason neither time can be assumed. The call is now refused if its value comes from single rows of a table with times of its own,
and owes nothing to the table whose time is visible. The first refusal had been wider. Groups, `VALUES`, and tables without a time or with a fixed one
leave only one meaning, and are answered. Stored views and Druid's route keep the visible time.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** Such a query must select the time, or say `LATEST_BY(x, __time)`.
