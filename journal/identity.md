# Whose files are these?

Garbage collection deletes what its catalog does not refer to ([garbage](garbage.md)). That is right only if the catalog is the one that the
files belong to, and nothing checked that. In trials, a second cluster with its own etcd on a young cluster's bucket deleted 9 to 28 of its files.
A fresh backup of etcd, started on the live bucket to rehearse a restore, did the same. Two clusters on one etcd prefix left the first with
`missing_data` for good. The only guard had been that an empty catalog is older than the first snapshot, which holds only until it has made as many commits.

## The decision

One record, with a random cluster id and the address of the catalog, is kept in deep storage, in the catalog and in each node's folder
([docs/guides/catalog.md](../docs/guides/catalog.md#whose-storage-is-it)). A pure function compares them when a node starts, and roles get deep storage only behind a guard. So no
role knows of identities, and the state machine is unchanged. The price is that the simulation, which starts roles directly, does not cover this. Tests with
real processes, etcd and S3 do.

The options below were weighed on paper, not built: they differ in what can go wrong, not in anything that can be measured.

| Question | Chosen | Turned down |
|---|---|---|
| Where is the id in the catalog? | In a key beside the commits | In the state machine: a replica starts from a snapshot in deep storage, so it would learn the id from the very place that is in doubt |
| What tells a copy from the original? | etcd's own id and the prefix, and pulses that coordinators leave in both places every 2 s | etcd's endpoints: they change when a member is replaced. etcd's id alone: it follows from the members' addresses and a token, so two default etcds on two machines have the same one |
| Who wins when coordinators found a cluster together? | The first write to the catalog; only that node writes to deep storage | The first write to deep storage: with etcd, the store need not have conditional writes |
| How is the former owner stopped? | It lists the owners before each deletion | A lease: a paused process cannot know that its lease has run out between the check and the act either, and a timer would carry correctness |
| What becomes of the former owner's later snapshots? | The new owner gets a folder of its own | Deleting them: a paused coordinator can write one afterwards, and a replica would apply the new history's commits to the old history's state |

The check before a deletion is a LIST and a GET, shared by the deletions that wait together. It is a listing because a store may remember a 404 for a name that is polled.

At first coordinators noted the catalog's version instead of a pulse, and looked at it only when they started. The copy of an idle cluster is not behind, so it passed, and
both then ran on one deep storage. A pulse is a count for each process, since two histories can reach the same version but never share a process. Committing nothing
every 2 s would have moved the version too, but would not have told two such histories apart.

## A deletion that is on its way

A deletion that has passed its check can arrive after a takeover, and no store offers one that depends on another object. We had written that announcing deletions
would only tell the new owner which files it is about to lose. That overlooked that it can copy them first.

| Option | Why not, or why |
|---|---|
| The takeover waits for a while | A paused process can wait longer |
| The new owner renames the endangered files in its catalog | Masks, summaries and tails all name files, so the state machine would need a new kind of change |
| **Spare copies that the guard reads when a file is gone** | Chosen. No role knows of them. It costs a PUT and a DELETE for each batch of deletions |

Each owner has a folder of its own for them, since its deletion of a spare copy can be late too. A store that takes no announcement is deleted from all the same: it may be full.

## What a store must do

Three more findings came from trusting S3's behaviour of every store.

- **A passing 404 made 8 of 916 answers go backwards,** with the catalog in S3: the absence of the next commit *is* the head. A listing from that position on must
  now agree. It takes the place of one GET, so a read of the head makes as many requests as before. Repeating the GET would not have helped against a store that caches absence.
- **A store that answers `If-None-Match` with 501 saved nothing,** and **a PUT that the client library sent twice failed a load** with "already exists". Both came from a condition that segments never
  needed, since their names are random. Falling back after a 501, and comparing the bytes after a 412, would have been two mechanisms; leaving the condition out is none.

## Causes that status hid

A full etcd showed only as "no coordinator commits", forbidden deletions nowhere, and full deep storage after a restart as "no leading coordinator answered". The errors
existed, but only in retry loops that logged them. Now the replica and the guard keep their last failure, and status shows it. The worst cases are those in which
no coordinator *can* lead, since leading takes a commit, so a broker that finds no leader asks every coordinator for its problems. It does not ask them all the time,
because one paused standby would then delay every status and every scrape.
