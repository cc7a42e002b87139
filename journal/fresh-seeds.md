# 27,475 fresh seeds

The aim was 30,000 on the final code. These ran on three earlier builds, and **126 failed.** A seed replays only at its commit.

| Failure | c1fc292: 22,700 seeds | b460ce1 and e6552d8: 4,775 | Verdict |
|---|--:|--:|---|
| An event is lost after a divergence of Kafka | 5 | 0 | [Fixed](diverged-logs.md), unless the topic is compacted |
| An event becomes visible too late | 27 | 8 | Open. These have 24 partitions, and the five that were read have ingesters of 20 to 130 KB |
| An answer is late, old or partial without an excuse | 19 | 2 | Open. 3898590 is one |
| A false alarm of staleness | 2 | 0 | Open: 416764, 2648674 |
| Deep storage keeps garbage | 1 | 0 | Open: in 2499383 a summary is renewed again and again |
| An answer is one version behind the witnessed one | 1 | 0 | [The checker's fault](#seed-633500) |
| Promise 6, after its check was made stricter | 0 | 61 | Those that were read were the checker's fault: it bound stale answers by a head that only a newcomer had seen |

Two of CI's own seeds then failed, and each led to a change:

- **800025** asked a broker 54 ms before it had joined, and got the stale answer that it allowed. A broker now gives none in its first second.
- **In 3858013** 24 partitions worked off a backlog in checkpoints of 1 to 100 events, each sealed at once, as under full memory. Such a partition now reads at least 64 KiB in its turn.
  That changes the run, so the seed's passing proves little. Whether late events have become rarer was not measured.

The test of a deadly scan now waits until the tail has a row, since one seed's first checkpoint had none. Its seeds and its assertion are the same, and a second reader confirmed that.

## Seed 633500

A query that was asked at 33.773 s got version 107, and the checker demanded 108. A replay that logged each replica's version showed that no node had 108
before 33.830 s. The leader that wrote it learned the outcome at 33.885 s, so no client could have been told of it.

At 33.761 s the deposed leader had read position 106 back, to learn whether its own commit had gone in. The reply also held 107 and 108. A writer that finds its
own commit ignores the rest, but the checker counted all that a reply held as witnessed. For that one read it now counts only the writer's commit.
The replay then passes, with the same log line for line. Answers are still held against every earlier answer and acknowledgement.

The replica could have applied the later commits instead. That would change a role only to suit a checker, so it was not tried.

## Seed 9317217

At c419e789 a table with a key seemed to lose rows. Commit 349 had a tick that made an expiry final after 13.6 s, of the 10 that are needed, and then an update that took the retention out.
So the rows were rightly gone, but no version showed the horizon that the model went by. The model now also looks before each update within a commit, and the replay passes with the same log.

A second reader found that this alone would have excused an expiry that became final too early in such a commit. That horizon is now held against the undo period too.
