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
