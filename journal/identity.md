# Whose files are these?

Garbage collection deletes what its catalog does not refer to ([garbage](garbage.md)). That is right only if the catalog is the one that the
files belong to, and nothing checked that. In trials, a second cluster with its own etcd on a young cluster's bucket deleted 9 to 28 of its files.
A fresh backup of etcd, started on the live bucket to rehearse a restore, did the same. Two clusters on one etcd prefix left the first with
`missing_data` for good. The only guard had been that an empty catalog is older than the first snapshot, which holds only until it has made as many commits.

## The decision

One record, with a random cluster id and the address of the catalog, is kept in deep storage, in the catalog and in each node's folder
([the messages](../docs/guides/runbook.md#a-node-refuses-to-start)). A pure function compares them when a node starts, and roles get deep storage only behind a guard. So no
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

## Each check, and what escapes it

Every node reads the owner record again every 2 s, and before each deletion. If the record is gone, the node writes nothing until it
is back. If another catalog has taken over, the node exits.

If deep storage is a directory, a node also looks before and after each write whether `cluster/owners` is the very folder that it
found at its start, by its inode. So **while a mount is lost, nothing is written or committed,** and no file counts as missing. The
node goes on when the mount is back. If you replace the directory by a copy, restart the nodes. The file system must keep inode
numbers stable, as local ones and NFS do.

A node that starts has a coordinator write an empty file under `probe/`, and exits if it cannot see that file: one of the two is on
a copy of deep storage. It also refuses a `--dir` whose folder `data` is or holds a deep storage.

A copy of etcd can have the same id as the original, if it was made from a copied disk, or with the same token and addresses. To
tell them apart, each coordinator increments a counter under `PREFIX/pulses/` every 2 s, even in an idle cluster. It then notes this
*pulse* in deep storage, under `cluster/pulses/`. An etcd that lacks a noted pulse is an old copy. No node starts on it, and
coordinators that are running on it delete nothing and exit.

It works the other way too. etcd records the last pulse that has reached deep storage, under `PREFIX/last-pulse/`, and no coordinator
or broker starts on a deep storage that lacks it. If that pulse came through another `--deep-storage` path than its own, a
coordinator first waits 4 s for the next, since its own may be a fresh copy.

A copy that was made after the last pulse, and lacks no client's change, cannot be told from the original. That happens if the
cluster was stopped, or could not write to deep storage. Whichever of the two a coordinator runs on first then becomes the original,
and the other is refused from that moment. If both start at once, both may stop, and `baton catalog take-over` decides.

**A catalog that has lost a confirmed change is refused,** in etcd and in files. Before a client hears that its change is made, the
coordinator notes the version under `confirmations/`, both in deep storage and in its own `--dir`. One of the two is enough, so that
changes can be made while deep storage is full or down. A broker that answers a repeated request notes it likewise. All other nodes copy the note to their own `--dir` within 0.1 s, or 5 s from a
bucket. No coordinator or broker starts on a catalog that ends before a note, or on a deep storage whose notes end before its copy, until
`baton catalog take-over` accepts the loss. Commits that no client waited for are not noted: if only checkpoints are lost, their
events are read again from the log.

A node with an empty `--dir` cannot tell an old copy of both deep storage and the catalog. So it [waits for one that can](bugs/known_empty_folders_run_on_old_copy.md). A node that can, and is refused, leaves a
file `N.lost` among that copy's notes. Running coordinators and brokers then exit within seconds, and none starts there until a takeover.
A node leaves no such file if it last ran at a `--deep-storage` where this one has never been, which `cluster/locations/` tells. So a node
that comes from a rehearsal on a copy is refused alone, unless that copy had the original's path. If you move deep storage, remove it from
its old location.

## Deletions that race a takeover

A deletion that was already on its way can still arrive, because no store can make a deletion depend on another file. So a
coordinator announces each batch of deletions in `cluster/deleting/` before it reads the owner record, and step 4 copies the
announced files to `cluster/spare/`. If a file is gone, nodes read its spare copy, which is later deleted along with the file. If
you replace deep storage in step 2, and are not sure that every former coordinator has ended, carry `cluster/deleting/` over.

One kind of deletion [escapes this protection](bugs/late_deletion_takes_restored_file.md), which is why you stop all nodes first. It is made while deep storage
refuses all writes, when deleting is the only way to make room.
