# Suspicions, and what came of them

What was admitted or suspected without a script, and turned out to be no bug, or could not be shown. Those that showed are in [bugs](bugs).

- **An estimate read 23 times its `estimate_rows`:** not run again. By `catalog/src/sampling.rs`, where a level is not stored yet its filter is tried on denser rows, and only those that pass count towards the budget. The reference now says so.
- **Sunday's `DOW` and the order of nulls over PostgreSQL's protocol** (K12): the documented dialect, the same on every route. The two errors that `pg_catalog` hid were [a bug](bugs/pg_catalog_hides_errors.md).
- **`LPAD` limits characters, not bytes** (K21): a string of 4 MB is computed rightly, and scans reckon with four bytes a character. No answer is wrong.
- **Silent differences from Druid** (K40): `NOT s > 0`, `s = TRUE` and `s = 3` were tried, and give what sql.md says. The others were not tried again.
- **A sieve raises no overflow in a group that it does not make** (K41): not tried. It can only spare an error of a group that is not in the answer.
- **A summary by `SUBSTRING` during an upgrade** (K42): scans now compute `SUBSTRING` then, and a summary's stored expression is tried if rows are gone. At worst it is a refusal.
- **An oversight in `cost.rs`** (K49): not tried. It decides only in which process an operator runs, so it cannot change an answer.
- **Tails from before a new column cannot be read while deep storage is down** (K16): no longer so. They are rebuilt by the definition that made them, which a test in `ingest/tests/one_partition.rs` now shows for a new column and time field. failures.md was out of date, and is corrected.
- **etcd's memory did not level off** (K51): not shown to be a bug, and not measured again. Each trim deletes old commits and compacts etcd's history. etcd 3.4 keeps its last 100,000 writes in memory (`--snapshot-count`), and the run had only 34,000 commits, which would explain the growth.
- **Saves were fenced in three bursts of the long run** (K54): not looked into. A fenced save commits nothing, and the partition's new leader reads those events again. The failed listings are in [sweep_fails_silently](bugs/sweep_fails_silently.md).
- **A load with a misspelt name creates a table** (K17): that is the documented way to create one. It says so, loses no row, and with `--replace` it refuses.
- **CSV without a header and without times loses its first row:** true, and no bug, since the guide requires a header. `DE,2023,2024` as a row and as the header of a table by years are the same bytes, so a refusal would hit right files. It takes `--fixed-time`, and a note now warns if a column of numbers has a number for its name.
- **`1.250` in CSV without a decimal comma is a fraction:** true, and no bug where nothing else speaks against it. It is how prices and weights with three decimals are written, and the guide says that they are a `double`. With semicolons and a bare `980` beside it, it [now stays text](bugs/input_inferred_thousands_beside_a_dash_become_fractions.md).
- **Namibia's `NA` becomes null** (K19): no longer. Among strings it is kept unless `--null` names it, or the file quotes all its other text.
- **Parquet's decimals become doubles** (K38): only in a column that is declared `double`, which gets the nearest one. Inference says so if a decimal has more than 15 digits, and a `string` column keeps all. Epoch seconds were [a bug](bugs/input_epoch_seconds_land_in_1970.md).
- **A sampled load's bounds can be too narrow** (K39): by reading, no fix can exist. The rows do not say how they were picked, nor how large the dropped ones were. `--sampled-one-in` is the user's statement that each had its own chance, and the guide says what follows.
- **Timing shows whether a rolled-up day has rows in a declared summary with a filter**: it does, by 5.5 against 4.5 ms at the median of 300 queries on a busy machine, since an empty summary needs no request. The replies are equal, and only an admin chooses the condition. SECURITY.md lists it under timing, and it stays.
- **Group-bys and scans pass their budgets** (K48): a table that doubles, and partitioned groups, go beyond the pool's budget, but the node's plan allows twice that budget for them (`Pool::peak_bytes`). What finished lanes of a reduction held was not counted, and [now is](bugs/broker_idle_cluster_says_overloaded.md).
- **Dashboards are refused beside analysts when the disk is the limit, and in their first 16 answers** (K52): read, not run again. Both are 429s that end with the overload, and lose nothing. Page faults have no priority, and a new shape cannot be told from an analyst's ([scheduling](scheduling.md#when-the-disk-is-the-limit), [overload](overload.md)).
- **Ingesters compile a large schema once for each partition, all at once**: true by reading, and no crash was shown. Schemas are now compiled one at a time, and once for each text.
- **One partition starves another of memory** (K23): not tried again. Kafka's turns are granted in order and end after 2 s, and the earlier six set-ups did not show it.
- **Losses that Kafka hides before a read** (K29): no fix can exist. A log that lost or compacted records before any reader came is, byte for byte, one that never had them.
- **A skip after an unclean election counts some events twice** (K30): by design. The same bytes can be a record that was read or a new one in a reused epoch, so the status gives the offsets in doubt, and the operator chooses.
- **Protobuf's message indexes and map entries** (K43): Confluent's Python serialiser counts map entries among the nested types, and registers a schema that declares them. Baton counts them just when the registered text declares them. No real registry was run.
- **A Protobuf field number that is used again with the same type looks like a rename:** true, and no fix can exist. `tax = 2` beside `vat = 2` gives the same two files and the same bytes either way, and Protobuf defines it as a rename. It takes imports that lead to both versions. If the old name lives on under another number, or the table reads both names, the record is rejected.
- **Each busy Kafka partition has four threads** (K48): true, and documented. Only a partition of over 300 KB a second keeps such a client, so an ingester's throughput bounds their number. Not measured beyond the 1,200 quiet partitions.
- **A server deletes the last good copy if the original is damaged just after its look** (K26): no fix can exist. A look and a deletion are on two machines, so any delay only moves the window, and the loss takes the original and every other copy at once.
- **Two kinds of deletion by a former owner reach a restored cluster's files** (K31): not shown, and not changed. No store makes a deletion depend on another file, so only a written announcement can fence one. A full store takes none, and a request that is carried out after its repeat was answered has no known end. Restoring into another place, as the guide does, is safe from both.
- **The built-in log forgets a producer** (K33): not changed. It takes 131,072 later appends and then as many other producers, of all users together, since its records hold only a hash of user and producer. The catalog's half is [fixed](bugs/one_user_pushes_out_anothers_keys.md).
- **What a deletion does not reach** (K35): no bug. A load that ends after a deletion comes after it, as `pairs.rs` checks. A restore goes back by request, and is refused without a takeover. The guides say how long dropped columns' values and the query log's literals stay.
- **Garbage stays if no coordinator lives for a grace period** (K50): not changed. It costs only room, and ends with the first process that lives for ten minutes. Jobs that are put off, or tried again by a new leader, lose no row either.
- **A restore revives revoked tokens:** true by reading, since users are part of the catalog, and a restored deep storage knows nothing later. It is what a restore is asked to do, but was said nowhere. The guide and the takeover now say so.
- **Over ten stray records with one forbidden schema id stall their partition:** true by reading, and what promise K4 requires. Nothing tells them from sound records whose schema the credentials do not cover yet. Nothing is lost, the status says why, and the wait ends when the registry answers for that id. The README's limits say so.
- **A catalog of 0.3.0 that is over the limits of its size cannot start:** not shown. 0.3.0 was given 420 deletions of 1 MB each, which is over every limit. Nodes of 1 GiB were upgraded, killed and started again, answered within 2 s, and dropped the table. Only the writer of a commit applies the limits. A catalog that is larger than a machine's memory needs a larger machine in either release.
- **A node that dies twice in one query counts once:** true by reading `gather/exposure.rs`, and not run. It takes a restart within the query, and a second request for the files below a summary. The promise is about two nodes, and a third is still not asked. Counting requests instead was [a bug](bugs/cluster_one_death_quarantines_query.md).
- **The built-in log takes a snapshot that it cannot decode for a damaged one:** it does not. If the checksum holds, the node refuses to start and changes no file, whether the head has this format or a later one. `an_intact_snapshot_that_cannot_be_decoded_is_not_taken_for_damage` now shows that.
- **A shift into a repeated hour differs from PostgreSQL's:** true, and no bug. PostgreSQL 15 takes the second 01:30 of 3 November 2024 in New York, and Baton the first, for literals and shifts alike and on every route. Both are that time on the wall clock, and no document promised PostgreSQL's. sql.md now says which it is.
- **A node from a rehearsal under the original's very path stops the live cluster:** tried, and so it does, if the rehearsal left out the takeover that the guide asks for. It must. The node's folder and the deep storage are then just those of [a cluster that ran on a copy under its mount point](../testing/bugs/repro/durable_change_on_a_copy_is_forgotten.py), where going on would undo a confirmed deletion without a word. Only the operator knows which history counts. After `baton catalog take-over` the live cluster ran again with all its rows.
- **A topic's bytes are in Base64 in a `string[]` column, and text in a `string` column:** true by reading, and not changed. Base64 loses nothing, and is what every release has stored. An array has no `format`, so reading text would reject the binary values of working topics. The guide now says so.
- **A CSV load with `"from": "$"` leaves out a null field:** true by reading, and no bug. CSV does not tell a missing value from a null one, and a path to either is null.
- **Epoch seconds after a file's first rows pass among more milliseconds from before 1978:** tried, and 3,000 after 5,000 were stored in January 1970. That is what table-file.md has said since 0.3.0 of a column without a `format`. Nothing tells them from dates of birth in that month, and the refusal of others is only a help.
- **Events that a restore reads again escape a repeated deletion:** tried, and they do if it is sent before they are saved. That is what api.md says of each deletion, and one that was sent later removed them. The steps of a restore did not say to wait for a `lag` of 0, and now do.
- **A summary by `s LIKE 'a%'` or `s ~ '^a'` gives `rows_gone` for the negated condition:** true, also of `s = 'ab'` and `n > 1`, and the same in 0.3.0. summaries.md says that such a key serves queries that have this condition, and that expressions are matched by their form. Grouping by the key gives the answer.
- **`x = ANY(ARRAY[1,,2])` is accepted over PostgreSQL's protocol:** true, and not changed. The list is read as `ARRAY[1,2]`, and so is one with a comma at either end, while HTTP refuses them. No valid query gets another answer, and no document promises that refusal.
