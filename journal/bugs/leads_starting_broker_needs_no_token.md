# A starting broker served its metrics without a token

**How it showed.** While deep storage was paused, a restarted broker of a cluster with users but no `--admin-token-file` answered `/metrics` and
`/status`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A broker starts with an empty catalog, which looks like that of a cluster without users.

**Fix.** Every early check of a credential goes through `Service::last_known_users`, which waits for a current version if the broker has read none.
That left the routes which a node serves while it waits for deep storage, and the script then failed in some runs. A broker now has no `/metrics` there.

**Test.** The script of this name.

**Cost.** Such a broker's metrics get a 503 until it has read the catalog, unless they are asked for with the admin's token.
