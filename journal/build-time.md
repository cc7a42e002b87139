# From a changed line to a release binary

**The problem.** A cold build of 0cc2578 took 453 s on 32 cores, and `baton-sql` took 251 s of it, mostly alone. Every change of that crate, or of one
below it, paid that again. The aims, with dependencies built, were 90 s for a change in `crates/sql` and 180 s for one in any crate.

## What was changed

- **Two walks instead of 21.** sqlparser's walk of its syntax tree is generic over the visitor, so each of 21 visitors instantiated all of it.
  They now go behind trait objects, and share one walk that reads and one that changes (`crates/sql/src/parse/walk.rs`).
- **DataFusion is compiled once.** Only a dev-dependency turned on a feature of `chrono-tz`, so a `cargo build` after the tests compiled DataFusion a
  second time. `scripts/check-features` catches any such difference.
- **A new worktree takes built dependencies along** (`scripts/worktree`). In a cold `--all-targets` build of 0cc2578 on a busy machine with 32 cores,
  `baton-sql` took 327 s, the build script of `openssl-sys` 236 s, and that of `libsqlite3-sys` 155 s.

[release](release.md) has what was tried before: optimising the planning crates for size, and other numbers of `codegen-units`.

## The result

These are times of `cargo build --release --locked --bin baton --timings` on 32 virtual cores (AMD EPYC) that ran nothing else. The commits took turns.
Each change adds one to a constant, and gave another binary: `MAX_RELATIONS` in `crates/sql/src/parse/bounds.rs`, or `MAX_TOPICS` in `crates/types/src/source.rs`.

| Seconds | 0cc2578 | 55912e7 | Aim |
|---|---|---|---|
| Cold, without downloads, one run | 453 | 285 | |
| A line in `sql` (3 crates) | 281; 322; 279 | 133; 120; 188 | 90: **missed** |
| A line in `types` (19 crates) | not run | 179; 128; 203 | 180: met by the median, barely, and **missed** by the worst |

The host held up the first and third runs of 55912e7: their cores waited for 54 s and 901 s in all, against about 1 s in each other run.
The binary, not stripped, shrank from 288 to 259 MB. The commits differ in much else, and the visitors' gain was not measured by itself.

## Where the time goes

Each cell has a unit's seconds, and in brackets the second at which it began. The changes are those of the second run of 55912e7, and the first of 0cc2578.

| Unit | 0cc2578: `sql` | 55912e7: `sql` | `types` | Cold |
|---|---|---|---|---|
| `baton-sql` | 245 (0) | 66 (0) | 67 (12) | 67 (164) |
| `baton-api` | 53 (26) | 66 (16) | 57 (36) | 64 (184) |
| The binary `baton`, with its link | 37 (245) | 38 (82) | 35 (93) | |

The other slow units of the cold build are the build scripts of `libsqlite3-sys` (91 s) and `openssl-sys` (75), `datafusion-physical-plan` (67),
`datafusion-optimizer` (65), `sqlparser` (63) and `baton-broker` (55).

The guess that the visitors were all that stood in the way of 90 s was wrong. At 55912e7 `baton-api` ends last, and the binary's own crate begins only then, since Cargo
starts a binary once all its libraries are complete. So 3e13e45 moves that crate's code into a library, which compiles beside the other two.
It gained little: at b367f1a a line in `sql` took 129, 126 and 118 s. `baton-api` began after 24 s and took 78 to 92, but the library could begin only
after 80, and took 36 to 45.

## What is serial

At a0615ed a new function in `sql` took **168 and 170 s** on the quiet machine. Each crate can begin only once the one before has written its metadata, which one thread does.
On a busy machine that took 27 s of CPU for `baton-sql`, 54 for `baton-api` and 18 for `baton`, in one run each. So these alone exceed the aim.

**The guess was that `baton-api` compiles the engine's futures again. That was a small part.** Boxing them took it from 89,600 instantiated functions to 74,600,
but only from 54 to 51 s, so that was not kept. The largest entries of the compiler's profile prove types `Send` and `Sync`. About a sixth of that crate's time went to
the eight lines of `Service::handle`. To try next: put the broker behind a trait object there, and move the commands that need no API into a crate of their own.

## Incremental compilation in the release profile

**The guess was that reusing the last build's analysis would meet both aims. It does so only for a change within a function's body.**
b09c77e7 sets `incremental = true` for `baton-sql`, `baton-api` and `baton` under `[profile.release.package]`, which also gives each up to 256 codegen units instead of 16.
These are times of `cargo build --release --locked --bin baton` on 32 virtual cores (AMD EPYC) that ran nothing else. Each change gave another binary.

| Seconds | 72af2026 | b09c77e7 | Aim |
|---|---|---|---|
| A new statement in a function of `crates/sql/src/parse/bounds.rs` | not run | 54; 44; 46 | 90: met |
| A new field of `Engine`, and a new function | 145 | 130; 98; 88 | 90: **missed** by the median |
| Its seconds of CPU | 1,199 | 1,388; 1,243; 1,145 | |
| `MAX_TOPICS` in `types` | not run | 195 | 180: **missed** |

With the new field, the cache saves no CPU time. Probably too much depends on `Engine`, which `Service` holds, but that was not profiled.
The cache took 1.9 GB for the binary alone. What it would cost CI, with all test programs, was not measured.

The two binaries took turns, and gave right answers to all of TPC-H:

| At run time | 72af2026 | b09c77e7 |
|---|---|---|
| `time-tpch --scale 1` on 8 cores of a lightly used machine: the geometric mean of the latencies over DuckDB's | 1.84; 1.84; 1.86 | 1.87; 1.90; 1.92 |
| `time-panels --rows 500000 --seconds 0.5`: the mean of six panels, in µs of CPU | 402; 352; 399 | 541; 349; 331 |

TPC-H was 2 to 3% worse in each pair, by a measure that includes DuckDB's noise. The panels' runs were too short to tell.

**It was not kept.** It meets one case of three, and the binary that ships may be slower. So both aims remain open: that for `sql` is missed, and that for any crate
was last measured at 55912e7. Whoever edits function bodies and needs full optimisation can put the three settings in `.cargo/config.toml`.
Not tried: incremental compilation with 16 units, `Engine` and `Broker` behind trait objects in `Service`, and a split of `baton-sql`.
