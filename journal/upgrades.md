# Upgrades: one format number, and an encoding without tags

## The problem

Until release 0.2, two builds could not share a cluster, and a new build might not read an old one's data. A reading of the code found four causes:

- Commits, snapshots, footers and messages were the structs of memory in postcard, which has no names or tags. Any new field changed the bytes.
- Connections and files required exactly their own version.
- Each replica validated old commits again by its own rules, so a stricter rule made a sound catalog look damaged.
- A lost checkpoint could be repaired only by an encoder that gave the same bytes.

[docs/guides/upgrading.md](../docs/guides/upgrading.md) has the rules that came of this.

## Tags or no tags

The usual answer is an encoding with tags, whose readers skip the fields that they do not know. Commit e4b3ad3 has an example that encodes and decodes a scan
request and its reply in six ways, and 510002f removes it. The figures are instructions for one encoding and one decoding, from the difference between 100 and 1,100 rounds:

```sh
git checkout e4b3ad3 && cargo build --release --workspace --example encodings
valgrind --tool=cachegrind --cache-sim=no target/release/examples/encodings ours 40 1100
```

| | A request for 1 file | For 40 files | A reply with 2,000 bytes of rows |
|---|---|---|---|
| postcard alone, which cannot grow | 11,400 (145 bytes) | 81,500 (1,861) | 2,600 (2,013) |
| **Ours: a byte for the format, then postcard** | 12,000 (146) | 82,100 (1,862) | 3,100 (2,014) |
| MessagePack with names | 36,900 (632) | 288,600 (6,250) | 7,500 (2,126) |
| CBOR | 57,900 (632) | 421,300 (6,249) | 15,000 (2,126) |
| postbag, with lengths but no names | 82,000 (182) | 967,800 (2,210) | 12,700 (2,023) |
| postbag, with names | 226,900 (648) | 2,584,600 (6,381) | 34,100 (2,135) |

This was measured after the choice had been made, and only the encodings were compared: no cluster ran on the others. The cheapest of them takes three times the instructions
and, for requests, over three times the bytes. Protobuf was not measured, since it needs a second declaration of each type.

The stronger reason is not speed. **Skipping an unknown field is wrong here.** A server that skips a new filter in a scan gives a wrong answer, and a replica that skips a
field of a commit comes to another catalog than its peers. So an old node must never be sent what it does not know, and a gate for that is needed with any
encoding. With the gate, tags have nothing left to do. A value is written in the oldest format that can express it, so whatever uses nothing new keeps its bytes and its hash.

## One declaration of each type

Stored types could have been declared apart from those in memory, with conversions between them. There are over a thousand lines of them, so every change
would be made twice, and nothing would check the copy. We kept one declaration, and a schema of each release in a text file:

- A test compares the source with the schema, and fails on any change but an appended variant or a marked field.
- `Format::check` walks a value against the same schema. The catalog applies it to every op, so nobody has to remember to hold a new option back.

This has two weaknesses. A rename needs the same edit in the schema, and only the release's sample files then show that no byte has changed.
And a schema sees shapes, not meanings: 0.3 allows further `timestamp` columns and changes of topic, both of which 0.2 can decode and would misread.
Each needed a rule by hand in `catalog/src/rules.rs`.

## Who ends an upgrade

The leader could raise the format as soon as every node runs the new release. Then the restart of the last node would close the way back, before the new
release had been watched for a minute. So an operator runs `baton upgrade finish`. The price is a step that can be forgotten, which `baton status` points out.

## Repair by other bytes

Keeping every old encoder would have frozen the segment writer. Each checkpoint now commits a digest of its rows' values, which does not depend on their order or encoding,
and a rebuilt file with other bytes takes the lost one's place if the digests agree. The digests of merged checkpoints add up, so a seal needs no pass of its own.

## What was run

Each run is `testing/audit/run --upgrade-from` with a build of a3c578e, release 0.2, which `scripts/audit-upgrade` makes. The machine was shared, with a load average of 30 to 200 on 32 cores.
No query failed during an upgrade or a rollback, and no answer was wrong.

| To | Further flags | Answers while upgrading | Right answers in all | Verdict |
|---|---|---|---|---|
| 10f0cbc | `--seed 2001 --seconds 300 --estimates --long-queries --erasure-gap 10 --keep-local 60` | 21,847 | 23,792, and 3,610 estimates | passed |
| aa54cc4 | `--seed 2002 --seconds 150 --etcd --s3 --kafka --roll-ups 1` | 12,820 | 25,175 | passed |
| 3d897fc | `--seed 2003 --seconds 120 --estimates --etcd` | 13,675 | 16,283, and 2,702 estimates | passed |

Two short runs before these failed because the audit was ahead of the build that it tried: one had no shaping yet, and the other gave arrays as text.

Not run: storms while two releases share a cluster, and an upgrade with users or TLS.
