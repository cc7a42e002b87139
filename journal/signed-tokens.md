# Signed tokens: 100,000 tenants without 100,000 users

A stored user for each tenant took four requests and a place in every broker's memory, and users are capped at 100,000. With 99,000 of them a
grant cost the coordinator 5 ms, inside the commit loop, against 0.15 ms with few.

## What was chosen

**A claim stays out of the plan.** A grant is compiled once, with `CLAIM('x')` as a call that no node has, typed by what it is compared with. The view
binds it for each scan, and the result is exactly the filter that literals would give. So one cached plan serves all tenants, nothing below the view knows of
tokens, and a template that escaped unbound would fail its scan. We considered two other ways, and built neither. Putting the value into the text and compiling
for each token costs a trip to a worker process, and makes quoting a matter of security. A new variant of `Filter` would have had to be refused in every `match` over filters.

A claim is kept as JSON text until its type is known. Parsed early, `9007199254740993.0` would have become another tenant's id.

**Keys live in the catalog,** and not in each broker's cache. Otherwise a broker that restarts while the issuer is down locks everybody out, and two brokers
disagree about a token. A fetch commits only if the trust is unchanged since it began, so a slow broker cannot bring back a withdrawn key.

An unknown `kid` starts a fetch, at most one a second. A plain limit on that rate would let a junk token use up the fetch that a good one needs a moment
later. So a request waits for a fetch that begins after it came.

**A subject takes the place of the token's hash.** `sys.queries`, cancellation and results already went by that hash, so they needed no change.
An account for limits is the pair of user and subject. Packing both into the old 64 bits would have needed no new format, but with 32 bits each, 100,000 subjects
would be expected to have one pair that shares its limits. An account that owes nothing is dropped, so the brokers' books grow with the active subjects only.

**Expiry is checked on entry only.** Tokens live for minutes and exports for hours. A PostgreSQL session ends with `FATAL`, since a pool would keep a connection that only gave errors.

**The users' size is a running sum,** measured once after a start or a dropped table.

## The library

`jsonwebtoken` runs on `aws-lc-rs`, which TLS already uses. Baton checks issuer, audience and times itself, since it must read the first two to find the keys, and the
last on requests whose signature is not verified again. The tests sign with `aws-lc-rs` directly.

## What it costs

`scripts/time-door BATON tokens,grants`, on a busy machine. The figures are the CPU time of all nodes for a refresh, in three alternating runs.

| Tenants | An admin's `WHERE` | Signed tokens | Their rate |
|---|---|---|---|
| 100,000, on four cores | 242, 257, 232 µs | 287, 255, 251 µs | 84, 97, 99% |
| 10,000, on two | 141, 88, 88 µs | 195, 99, 100 µs | 73, 91, 87% |

In each first run the windows were still catching up. In a profile, no part of the difference was over 0.6%: the ledger of CPU time, the look-up of the token, the grant and the claims.
With a cache too small for both sets of panels, the set that came second ran at half the rate, which we first took for the cost of tokens.

With 100 users and with 27,000, a grant cost the coordinator 85 and 1,873 µs before, and costs 85 and 95 µs now.

On quiet EPYC cores, in three turns each, a grant among 45,000 users cost 6,827, 5,081 and 6,268 µs at 720d608, and 238, 265 and 265 at 716d079. Among 100 it cost 143 to 180, and 228 to 281.
With 100,000 tenants on six cores, the last and warmest of three rounds reached 101, 89 and 92% of the rate without tokens. Queries under a row filter were still in [families](families.md) then.
Without families, at 4783417 on four cores, it reached **77, 67 and 73%, which misses the aim of 90%.**
