# Repeating a request after a lost reply

**The problem.** A broker made each change at most once, but only for its own retries towards the coordinator. A client that lost
the broker's reply had nothing to go by. Worst was a load's `finish`: repeated after it had succeeded, it got "the load was abandoned
... run it again", and a client that did so counted its rows twice. Going through the other routes showed three kinds.

| A repeat without a key | Routes |
|---|---|
| has a second effect | a deletion (hides rows that came meanwhile), a drop of a table or a user (hits a new one of that name), an update or a grant (undoes a later one), a drain, a new token, the start of a load, a load's file, an append without a sequence |
| is refused although it succeeded | creating a table or a user (whose token is then lost), a rollback, a skip, a give-up, forgetting a node |
| names what it acts on, so it can be recognised | a load's `finish` and abort, an append with a sequence |

**Chosen.** For the last kind, a table remembers how its last 1,000 loads ended. Of a load that it does not know it says so, and no
longer advises running it again. For all others there is `Idempotency-Key`. The key goes into the very commit that makes the change,
and the catalog refuses a second commit with it, so two copies that race on two brokers cannot both win. One layer in front of the
routes answers from that receipt, before any handler looks for a table that the first copy has dropped. A new route gets it unasked.

**Options that were weighed, and not built.** None of this is on a query's path, so nothing was timed.

- *A cache of replies on each broker* fails exactly when it is needed, after that broker's death.
- *A precondition, such as "only if the table is at version N",* stops the second effect, but cannot tell the client whether it was
  its own first copy that moved the table on.
- *Expiring keys by time* would let a clock decide whether a deletion runs twice. They are bounded by number: 10,000.
- *Recording refusals too* would let any user with a token push others' keys out, with requests that it has no right to make. The
  price is that a refusal speaks only for the copy that got it.
- *One list for all keys.* A large load sends thousands of files, which would push the other keys out in minutes. So those keys
  live in the load, and end with it.

**A reply can be a secret.** The reply to `user create` is the token, and the catalog must hold only its hash. So every stored reply
is encrypted, under a hash of the sender's own token, the key and the request. That also detects a key that is used for another
request, without a fingerprint beside it. One case remains: a user who replaces its own token and loses the reply cannot log in to
ask again, and needs the admin's token.

`crates/cli/tests/commands/repeats.rs` races two copies of each change on two brokers, sends all of them again after a restart, and runs the
commands through a proxy that loses every first reply.
