# A small loss must stop no more than it has to

Runs with grey faults under load kept all nine promises, but three losses cost far more than what was lost. Two open bugs lost rows as well. Nothing here was timed on many machines.

## A lost etcd

**The problem.** Deep storage had only snapshots. Going back to the newest undid 586 commits, or three minutes, in one run, and brought deleted rows back. Five running nodes had those commits, and the runbook began by stopping them.

**Now** the leader copies commits to deep storage every 2 s, and before it confirms a change (`catalog/src/commit_copies.rs`). `baton catalog recover` takes the newest version of deep storage and of all brokers and coordinators,
stores it as a snapshot, takes deep storage over, and gives an empty etcd its head and identity in one transaction.

| Option | Why, or why not |
|---|---|
| Only ask the running nodes | A zone's power can take etcd and the coordinators together. Coordinators also exit when an empty etcd comes up at the old address |
| Only copy every few seconds | A deletion that was confirmed in the last second would be undone |
| Copy each commit before it counts | That is the catalog in files, with a bucket's latency in every tick |
| More snapshots | A large catalog has hundreds of megabytes |
| **Copy every 2 s, and together with the note of a confirmed change** | Chosen. What can be lost is ticks, whose events the log still has, and upkeep. The copy is written beside the note, so a change waits for no further round trip unless a copy is under way |
| Let the running nodes switch to the new etcd | They would need the new address, and the old etcd may come back. A takeover already fences that, at the price of one restart |

A busy cluster pays for 1.3 million more writes a month, about $6.50. Copies are deleted with the commits that they copy, so an erased value lasts no longer there. They begin at format 11, since an older leader would never delete them.
A change is still confirmed if its copy fails, as it is if its note does, so that a table can be dropped from a full store. If the note is there and the commit is nowhere, the command refuses.

**Two wrong guesses.** At first the command only refused while a coordinator could read the former etcd. An independent check let a paused etcd answer again just afterwards: the running nodes confirmed deletions for 2 s more,
and the new catalog lacked them. Then a node looked for a later owner before it confirmed, and the command read the notes again after it had replaced the owner. That left two losses. A command that was interrupted
between those steps forgot the former owner, and a node that could not read deep storage confirmed all the same. `durable_former_etcd_confirms_during_recovery` showed both at the first try.

**The rule now.** The command first writes a *fence*, an empty file that names the former owner. Then it searches deep storage and the nodes, and only then replaces the owner. A broker confirms a change only
if it has read, after the commit, that there is no fence. So each confirmed change precedes the search, and a second run either repeats the search or starts from its result.

| Option | Why, or why not |
|---|---|
| A second run also reads the owners before the last | The replacement stops the former nodes, which alone have a change whose copy failed. A fence leaves them running |
| Confirm without deep storage if most nodes agree | The command must then reach most nodes, and cannot tell dead ones from a zone that is cut off. It would refuse after a loss of power |
| Confirm for some time after the last read of deep storage, and have the command wait that long | It covers only short outages, and rests on clocks |
| Let the leader look for the fence | A leader that alone has lost deep storage would confirm nothing, and each failure would make it resign. Leases and other bookkeeping would wait too |
| Lift the fence when the command refuses | A second command may be relying on it. `baton catalog take-over` with the former etcd is the way back |
| **The broker reads the fence, and confirms nothing if it cannot** | Chosen. It costs each change one read. While deep storage is down, a revocation still takes effect, but its sender gets `outcome_unknown` |

A store that is full can still be read, so changes are confirmed there, and only the nodes have them. They are lost if etcd and all those nodes are lost too. The command names the nodes that did not answer.

## A lost note

**The problem.** A node that had copied a note, and then missed it in deep storage, took that for an old copy and marked it. All nodes exited within 5 s.

| Option | Why, or why not |
|---|---|
| Put the commit's hash into the note, and look for it in the catalog | The commit is trimmed after ten minutes, and the newest note may be weeks old |
| Believe any catalog whose head is beyond the note | An old copy that has run for a while is beyond it too. That is the case which the notes exist for |
| On a missing note, stop writing and go on answering | On an old copy, the answers would show deleted rows. And it needs an operator for a lost empty file |
| **Give each note a twin: a key in etcd, or a second file beside a catalog in files** | Chosen. A restore takes both back, and a loss takes one |

Servers and ingesters do not read etcd. Such a node leaves a *doubt* among the notes and waits, while the others go on. A coordinator answers with the note or with the mark, so no timer decides.
If both twins are lost at once, the nodes still exit. Nothing tells that from a restore.

**The listings.** Every node listed the notes of a bucket each 5 s, which is 62 million listings a month on 120 nodes, or $310. Now the coordinators list, and the others ask them. A node lists only while no coordinator
answers, which is also the only time that a newcomer needs its word. An idle cluster of eight nodes made 64 such listings in 40 s before, and 8 now. A mark now stops the coordinators first and the others up to 5 s later. Publishing the coordinators' listing as a file would have cost small clusters more than before.

## A lost part of deep storage

**The problem.** With a sixth of the objects gone, two of six partitions stopped for good, and the scrub would have restored a server's 2 TB in 88 days.

**Segments.** The sweep already found them, and only reported them. Now each holder uploads its lost files, four at a time (`coordinator/src/suspects.rs`). A scrubbing server asks the leader whether a file is in use only when
deep storage lacks it, so that question now starts a listing. Probing random files from the coordinator would notice sooner, and would cost requests for ever.

**Ids.** A leader that misses any file checks all its files of ids, and writes the lost ones from memory. If the partition has moved or restarted first, only the log is left, and the catalog no longer says which rows were dropped.

| Option | Why, or why not |
|---|---|
| Followers keep the ids | It doubles the largest use of an ingester's memory, and a restart of everything still loses them |
| Write each file twice | With hundreds of files, the loss of a sixth still takes both copies of some |
| Take the ids of all records at those offsets | A dropped repeat would then hold back a true event up to `within` after it |
| **Apply the rule again, over ever more of the records before, until the file's checksum comes out** | Chosen (`ingest/src/lost_ids.rs`). It needs no other file, and the checksum proves the result |

The partition still waits if the log no longer has the records, if a rerouting, a changed `where` or the retention had a part in the verdicts, or if an original lies over 5 million offsets before the file.

The simulation now also loses a third of the replaceable files at once. That happened 24 times in 150 seeds, of which one failed without any damaged file: a repeat was stored after a log had diverged.
That was seed 4587814 of a build that was never committed, and 300 seeds around it passed later. With far more divergences, 70% of them within one leader epoch, 7 of 600 seeds stored a repeat.
In the two that were traced, a skip had gone back over events in doubt. The stop says that those may count twice, but the model took them for copies that had come in time, though their ids had rightly been forgotten.
No rule can keep every id that a skip may ever need. The guide to `dedupe` now says so, and the model lets such a record arrive after all that were read before it. All seven seeds pass with that alone.
The rate of the uploads was not measured, and they do not slow down when deep storage is busy.

## A restore after a topic gained partitions

The restored table found the new partition at once, and compared ids across partitions from the backup on. So it dropped rows that it had kept before. **Now it holds itself where the former cluster had stopped reading,
and compares from there** (`catalog/src/delayed_rerouting.rs`). That place is the highest offset of any of Baton's consumer groups. If a group has read a new partition, the former cluster knew of it and has logged where it began to compare.

| Option | Why not |
|---|---|
| Compare only within the topic that grew | It narrows a promise, and leaves the bug for ids that recur within a topic |
| Begin at the logs' ends, or at the stamp of the new partition's first record | The first counts the repeats of the outage twice. The second trusts producers' clocks |
| Let each partition begin to compare at an offset of its own, without a hold | A repeat in the new partition is read before its original, which would then be stored too |

It does not work if Kafka allows no groups, or if the nodes start more than a day after the takeover. Another cluster that reads the same topic can move the place later, so that some repeats count twice.

## What is left

- None of this has run under load, or on many machines. The loss of etcd and of a note have scripts, and no place in the simulation or the audit.
- A recovery restarts every node. A catalog in files has no such command.
- A file of ids that cannot be rebuilt has up to 5 million records read again at each attempt.
