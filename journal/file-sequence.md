# The catalog's sequence: files, trimming, and etcd

Timings are from a 32-core virtual machine with a load average of 30 to 75, so CPU times are the ones to trust.
`cargo run --release -p baton-storage --example head_read` repeats them.

## The problem

"Create file N unless it exists" is a complete consensus protocol until old files are deleted. Then a writer that was paused
can create N again and be told that it won, and a paused reader finds N missing and takes it for the head. Besides, a
file's name is visible before it is durable, and the head is read for every query.

## Trimming

| Option | |
|---|---|
| Delete only what is older than any pause | A timer would carry correctness. No |
| Leave an empty file for each trimmed commit | 20 commits a second are 630 million inodes a year |
| Folders of commits, each created from inside the one before and removed by a rename | Sound, and needs no extra look. But S3 has neither folders nor renames |
| **A floor, raised before a trim and read after each access** | One more listing for each operation. Works on any store |

We took the floor. Ghost files can still be made, but nobody believes them, and the next trim removes them. A test stops a
writer, a reader and a trim after every combination of steps (1,764 of them).

## Only durable commits

A reader could sync the folder whenever it sees a new commit. We did not build that: it puts a journal commit, behind whatever
compaction is writing, in front of all waiting queries several times a second. Instead the writer makes a second file once
the first is durable, and readers look for that one. It needs no sync, since every process that starts finds the claim, and
it is the second copy that repairs damage. An append takes 2 to 6 ms here.

We first reasoned that a claim without its copy was never acknowledged, so that readers could ignore it. That is wrong once the copy can be
lost: a broker that had not yet read the head then took the version before it for the head. A reader that finds a lone claim now completes it.
That costs it a sync when it falls between a writer's two steps; the effect on latency has not been measured.

## Reading nothing new

| | CPU a read |
|---|---|
| Three `stat`s and a listing of the floor, on a blocking thread | 84 µs |
| Three lookups with `openat2(RESOLVE_CACHED)`, on the caller's thread | **2.2 µs** |
| etcd, our side only | 150 to 280 µs (0.75 to 1.1 ms of waiting) |
| S3 on loopback, both sides, when it took five requests | 1.4 to 1.8 ms |

We had guessed 15 µs for the visit to another thread. At 84 µs, and reads back to back, it would take most of a core of a busy
broker. Plain `stat`s on the caller's thread would stop the whole broker when storage hangs. `RESOLVE_CACHED` fails rather than
waits, and then we take the slow way. There is no such call for listing the floor, so the short cut needs another argument
(`witness.rs`): trims delete in ascending order, so while the very inode of the last commit is in place, the next was not trimmed.

## The head in an object store

`testing/audit/run --seed 704 --seconds 600 --s3 --s3-faults 8` never ended. Its S3 was saturated by listings of 5,776 commit files, where
snapshots should have left under 1,000. There were three causes, and a real S3 has the first two in worse form:

- A trim deleted its files one at a time, and was given up after 2 s like any call to the sequence. With a round trip of 50 ms that
  is 40 files, of the 4,000 between two snapshots. It now deletes them in batches, and has the snapshot's two minutes.
- A reader fetched up to 256 commits one at a time within those same 2 s, and kept none if it ran out. So with that round trip, a node that started more
  than 40 commits after a snapshot could not catch up. It now fetches 64 at once.
- A read of nothing new made five requests in a row.

| For a read of nothing new | Requests | At Amazon's list prices, for a million | |
|---|---|---|---|
| As it was | 3 GETs, 2 LISTs | $11.20 | |
| GETs alone | 2 or 3 GETs | $1 | A passing 404 would make an answer go backwards. No |
| A `head` object that each commit replaces with `If-Match` | 1 GET | $0.40 | It adds a PUT to each commit and one more demand on the store, and a coordinator of an older version would leave it stale. Not built |
| **One listing, from the reader's last commit on** | 1 LIST | $5 | No change to the files |

That listing needs no look at the floor. A trim never deletes the newest commit, so a listing in the order of names always has the
newest commit ahead of it, or has already passed it on. If it shows nothing after the reader's last commit, there has been nothing. Whatever a
reader *fetches* may still be a ghost, so the floor is read after that, as before.

An idle broker or coordinator reads four times a second, which is about $52 a month at those prices, and a busy broker reads back to back. So etcd remains the choice for a cluster that stays up.

## etcd

An append is a compare-and-swap on one `head` key, so trimming cannot fool a writer there. We wrote out the five requests
that we use with `prost`: the `etcd-client` crate needs `protoc`, and we wanted to choose the member for each attempt. A paused
member holds a request without refusing it, so waiting for an error is no failover. We send the request to the next member
after 30 ms (150 ms for writes), and take the first answer.

The slowest call during each fault, with 8 clients and an election timeout of 300 ms, in two runs of
`cargo test -p baton-storage --test sequences losing -- --nocapture`:

| Fault | Read | Append |
|---|---|---|
| A follower killed | 33, 166 ms | 28, 164 ms |
| A follower paused | 25, 14 ms | 15, 13 ms |
| The leader killed | 348, 381 ms | 671, 472 ms |
| The leader paused | 460, 307 ms | 327, 472 ms |

Clients stay with the member that answered last, so the follower may have had no client. No call gave a wrong answer.

## What is left

- Two neighbouring commits that lose both their files look like the head to a running reader that has not reached them, and
  so does the newest commit if it loses both. A process that starts lists the folder, and notices the first case.
- NFS caches absent names; see [the guide](../docs/guides/catalog.md).
