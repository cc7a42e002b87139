# A replacement hid an INSERT that was made after it began

**How it showed.** In a table with a key, `--replace all` removed a row that was inserted while it ran, and kept one that was appended.

**Found by** an independent test of the clients.

**Cause.** An `INSERT` is a load, and a load that ends during a replacement takes effect before it. The guide to keys promised that only what was saved before the replacement began is hidden.

**Fix.** In a table with a key, a load that adds rows cannot finish while a replacement is open. It gets a conflict and changes nothing, which keeps both promises.
Keeping its rows was rejected: the replacement's rows would still outrank them, so the outcome would be that of neither order.

**Test.** The script of this name.

**Cost.** Such loads are refused for as long as a replacement runs, and for `--load-timeout` after its client has died. Appends go on.
