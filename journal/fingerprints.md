# Fingerprints: large group-bys that spell only their winners

## The problem

Reports set the rate of `shop` and `traces`. At 250 queries/s `shop` used five of 16 cores, but its reports were near their limit of a second.
They spent about 70% of their time on strings. A [partitioned scan](packed-keys.md) spelled each key once for every file that had it, sent it, and interned it again. The answer then had 100 of them, or none.

## The options

| Option | Outcome |
|---|---|
| Numbers that hold for a whole node, with groups as slots of an array | It is the fastest on one server, where a loop in C took 63 ms for a report of 831. But two servers must still exchange each of their groups by its string, and an id that lies in one file gains nothing. Not built |
| Strings of up to 16 bytes as two words | It needs no secret and no second pass, but leaves out UUIDs and URLs. Not built |
| A hash of 128 bits, and the winners' strings fetched from the nodes that made the runs | Those nodes would have to keep each run's codes and its file, on disk too, and answer a new request. Not built |
| **A hash of 128 bits, and a second pass for the winners** | Chosen. Both passes are ordinary partitioned scans, so retries, hedges and spilling need nothing new |

## The design

A string's fingerprint is its SipHash-1-3 of 128 bits, under a key that is derived from the table's secret, which `dedupe` uses too. That of several keys is the exclusive or of theirs,
each under a key of its own. A node keeps a table of 16 bytes for each code of a file's dictionary, so it hashes a string once for all queries.

- **A key that no later stage reads is never spelled.** That is the value of a distinct count, or the key of an inner group-by.
- **A top-N is ranked without its strings,** and without the aggregates that do not rank it. The broker takes the winners and all that tie with the last one, since strings break ties.
  It then runs the query as it was written, on the rows whose fingerprints begin like those. So the strings and the totals in the answer come from a pass that compares keys in full.
- **If more than 2,048 groups tie with the last winner,** the second pass reads all rows, and the first was in vain.
- **A scan under a row filter has no fingerprints.** It may not use tables that other users' scans have filled, and would have to spell each row's string anyway.
