# Keeping within the limits of S3 and etcd

## Files' names

S3 promises 3,500 writes and 5,500 reads a second for each range of keys, and splits a busy range only after a while. Every name began with a catalog version, so all new files fell into the last range.
From format 11 on they begin with their random nonce. No real S3 was available, so **the gain has not been measured.**

A name must follow from a `FileId` alone, since every role makes names. So something in the id has to tell the two forms apart.

| Option | Why not, or why |
|---|---|
| A pattern in the nonce | An older nonce may have it by chance, and that file would be lost. With 32 bits of pattern, one in 4,000 clusters of a million files has such a file |
| The version at which the upgrade was finished | Every node would need it for every name, and versions recur after a restore |
| **A field of the id** | Chosen. It takes a byte for each file in the catalog, and eight in memory |

We overlooked that two tests relied on names sorting by age. One failed. The other was the audit, whose faults against the newest files hit random ones without a word. Both now sort by the version in the name.

## Listing five million files

The sweep made one serial listing with a timeout of 600 s. At 150 ms for a page of 1,000 names, it gave up at page 3,885 and began again.

Sixteen fixed ranges would cost a small cluster sixteen requests, and leave all older names in one range. Instead, the first page of a range shows how densely the names lie, and the next range begins about
32 pages further on (`storage/src/store/listing.rs`). So about 32 pages are read at once, with both forms of names, and a small folder takes one request. A page that fails is asked for again, up to five times.

In the unit test, 1,000 pages take under 150 times as long as one, and under 1,150 requests, while one request in 40 fails. Against a stand-in with 5,000 pages of 150 ms, the sweep ended within two minutes of the cluster's start.

## etcd's quota

Commits stayed in etcd for up to one and a half times `--garbage-grace`. With 1,000 busy partitions and a grace of an hour, that is more than the default quota of 2 GiB, at which all ingestion stops.
They stay so long only for backups, which copy the snapshots first and need the commits after them.

| Option | Why not, or why |
|---|---|
| Keep them for ten minutes at most | The bytes would still follow the rate of commits, and a smaller quota would fill |
| A setting for the quota | Whoever forgets it has the fault |
| Snapshot when etcd is half full, and trim at the next look | Our first draft. A backup could then lose its commits within 5 s |
| The next, with a quarter | It filled a quota of 16 MiB. etcd copies the pages that it compacts, and so grew from 10.5 to 15.5 MB during a trim |
| **Snapshot whenever etcd has grown by a sixth of its quota, and trim to the snapshot before** | Chosen. Commits take a third of the quota, and a backup has the time of one sixth |

With the default quota, a step is 12 minutes of those partitions' 0.49 MB/s. It is never more than 512 MiB. With the default grace, the usual trim comes first. The quota is read from etcd's metrics, since its API tells it only from 3.6 on.
The warning goes by the pages that etcd has allocated. At first it went by those in use, and scattered free pages let etcd fill without it.
If a proxy hides the metrics, the grace alone decides, as before. `ops_long_grace_fills_etcd` fills a quota of 16 MiB twice over.
