# Access control

**Where rights are enforced.** Checking in each protocol, or rewriting SQL, leaves a way round for every new protocol,
system table and cache. All queries already read through one `Snapshot`, so one wrapper does it (`api/src/view.rs`), and the
row filter becomes part of the `Scan`. Partials are cached under the scan, and a summary is used only if it has the
filter's columns, so neither needed a change. The cost: a filtered user falls back to raw rows unless a summary has that column.

The filter goes first among the conditions. Scans reorder conditions by selectivity, and `WHERE 1 / (n - 3) = 9` would
tell by its error whether a hidden row has `n = 3`. Conditions that can fail run last, in the order written; a test holds that.

**Tokens only.** Passwords that people choose need a slow hash, which at thousands of requests a second needs a cache of
verified passwords, and lets a stranger burn CPU. A generated token has 256 bits, so one SHA-256 is enough, and it also serves as
the password where a client knows only those. The first admin's token is a file on the brokers, so there is no moment at
which a new cluster is open, and no way to lock oneself out.

**Revocation without a second read.** Reading the catalog's head to authenticate, and again to pin, would double the
calls to etcd. Strangers are turned away on the newest version that the broker has, and rights are looked up again once the
query has pinned, when that version is at least the head.

**Grants name a table's id**, not its name. A filter compiled for one table could mean something else in a new table of
that name: a column that is absent reads as null, and the complement of a test on null holds for every row.

**One name in all nodes' certificates.** Checking addresses would tie certificates to machines and forbid proxies, and buy
nothing, because all nodes are trusted alike. The greeting before the handshake says whether TLS follows, so that a node
with it and one without tell each other so, in place of a TLS error about a corrupt record.

## What a review found, and what changed

**Rights widened when an entry went.** Grants were kept by table id, and `*` held wherever there was no entry. Dropping a table and creating it
again thus lifted a row filter. The same rule had two more victims: `revoke` on the filtered table gave the user all of its rows, and made
a cluster admin of a user with `admin` on `*`. Now grants are kept by name, and an entry that ends leaves an empty one behind if there is a `*` to
keep away. We considered carrying the filter over to the new table, but its columns may differ, and a filter that no longer fits would
have to fail open or closed anyway. Closed is the only safe choice, so it is the only one.

**Statistics were an oracle.** `stats.rows_read` is 0 or not as a prefix is in a file's dictionary, and a reviewer spelled out another tenant's
address in 980 queries. Rounding the figure would not help, since it is the difference between nothing and something that tells. Turning off
pruning for filtered users would close timing too, but they are the dashboards that need it most. So the figures are withheld, in the one
view that every protocol reads through, and SECURITY.md says what timing still shows. A broker's `/metrics` were the same oracle on the
same port (the choice of a sieve follows the rows read), and named hidden tables, so they now need a token. We refuse the scrape instead of leaving
series out, since alerts on absent series fall silent. System tables are now built from a catalog that has only the caller's tables, where they were
built whole and then filtered.
