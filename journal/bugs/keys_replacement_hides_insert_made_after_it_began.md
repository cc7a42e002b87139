# A replacement hides an INSERT that was made after it began

**How it showed.** In a table with a key, `--replace all` removed a row that was inserted while it ran, and kept one that was appended.

**Found by** an independent test of the clients.

**Why it is no bug.** An `INSERT` is a load, and `docs/concepts/operations.md` says that a load which ends during a replacement takes effect before it,
in any table. The guide to keys named only what was saved before the replacement began, and now names these loads too. Keeping them would give
tables with a key another order than all others.
