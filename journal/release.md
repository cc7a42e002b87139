# The release, and what a build costs

**The problem.** To try Baton one had to build it. The README promised 40 core-minutes, and a newcomer measured 94. The binary
ran only on a glibc as new as that of the machine that had built it.

## Halving the build: not reached

The aim was half the time at no cost in speed. Much of the time goes into DataFusion, and many of its crates only plan queries, so we tried
optimising those, and `sqlparser`, for size. Both columns are from one idle machine with 32 virtual cores (AMD EPYC), with one build of each.

| | As it is | Planning crates with `opt-level = "s"` (9e9d20e) |
|---|---|---|
| `cargo build --release --bin baton`, wall time | 327 s | 280 s |
| The same, CPU time | 109 core-minutes | 85 core-minutes |
| The binary, stripped | 188 MB | 163 MB |
| Planning a query that is not cached, median and range of five runs | 595 µs (584 to 601) | 702 µs (691 to 750) |
| Binding a cached plan | 2.7 µs | 2.7 to 3.5 µs |

The last two rows are geometric means over the seven queries of `cargo run --release --example cost`.

That is 22% off the build, for planning that is 18% slower. A build is paid once, and the wheel spares a newcomer even that, while every new query of an
analyst is planned. So the next commit removes it. A first comparison on a busy machine had given 313 against 357 µs, which we wrongly took for noise.

Two other ideas gave nothing. The number of `codegen-units` made no difference to the CPU time. DataFusion's feature `nested_expressions` cannot save its
crate's time, because `datafusion-sql` depends on that crate in any case. The README now has the true figure.

## A portable binary

Zig compiles the C libraries and links against glibc 2.17, by way of `cargo-zigbuild`. Both come from PyPI, so the script needs no container and no second
Rust target. We did not build the two usual alternatives: an old distribution's image needs a container engine, and musl would change
the `memcpy` and the name resolution that everything was measured and tested with.

The first whole run failed at the link, for lack of `mtx_lock` and `getentropy`. librdkafka's own `configure` ignores Cargo's choice of compiler, so it had used the
machine's `gcc` and found the functions of a newer glibc. The script therefore sets `CC` too.

The stripped binary is 199 MB, since it has grown since the table above. It is 68 MB as a wheel and 40 MB as a Debian package. From `pip install` of the file to the first answer of
`baton demo`, with five million rows, took 5 s and 4 s in two runs of `scripts/try-wheel` on 32 busy cores.

## Compose and Helm without containers

A linter cannot tell whether a variable is one that Baton reads, or whether nodes can find each other under the names that a chart gives them.
So `scripts/try-deploy` reads the same files and starts each container's command in a network namespace of its own.
[releasing.md](../docs/development/releasing.md#what-has-been-run) says what that covers and what it does not.
