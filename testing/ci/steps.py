"""All that CI checks. Each step has a name, its cores, the steps that it comes after, and a command for bash.

Steps start in this order, so the longest come first. journal/ci.md has the times behind the order and the cores.
"""

from .schedule import Cores, Step

RELEASE = "--locked --release --workspace"
TESTS = f"cargo test {RELEASE} --no-fail-fast"
# The tests run again with debug assertions and overflow checks, but for the crates that would build DataFusion a second time.
DEBUG_TESTS = "cargo test --locked --workspace --no-fail-fast --exclude=baton{,-api,-fuzz,-sql}"
# The module of the simulation's seeds. One step runs the tests with this in their names, and another all the rest.
SIMULATED = "simulated::"
QUERIES = "scripts/python scripts/check-queries target/release/baton"
AUDIT = "testing/audit/run"
TOGETHER = "--short --seconds 1 --rate 100 --pace 5 --partitions 4 --ingesters 3 --kafka --together 1 --without single_faults,swap_disks"
BUGS = "scripts/python testing/bugs/run --fast --logs target/ci/bugs"
# The oldest release whose nodes run beside this build.
V0_3_1 = "scripts/released-binary 0cc2578"
BUILT = ["build", "python"]
# The reproductions run without a network, so all that they need is fetched first.
FETCHED = [*BUILT, "kafka", "last-release", "release-0.4.0", "release-0.3.1"]

STEPS = [
    # What ships is tested, because the optimiser has been wrong before (journal/bugs.md). `cargo run` is how the README starts it.
    Step("build", Cores.ALL, [], f"cargo build {RELEASE} --all-targets; cargo run --locked --release -- --version"),
    Step("python", Cores.ALL, [], "scripts/python --version"),
    Step("kafka", Cores.ALL, ["build"], 'coproc target/release/baton-testkit kafka; read -r <&"$COPROC"; kill $!; wait $!'),
    Step("last-release", 8, [], "scripts/released-binary"),
    Step("release-0.4.0", 8, [], "scripts/released-binary 92073b48"),
    Step("release-0.3.1", 8, [], V0_3_1),
    # These need no release build, and use the time that it leaves idle.
    Step("debug-build", 16, [], f"nice {DEBUG_TESTS} --no-run"),
    Step("docs", 4, [], "scripts/build-docs"),
    Step("console-lints", 2, [], "npm --prefix console ci --ignore-scripts --no-audit --no-fund; npm --prefix console run check"),
    Step("model-pin", 1, [], "testing/models/check-pin"),
    Step("model-ticks", 1, [], "testing/models/check-ticks"),
    Step("model-seals", 1, [], "testing/models/check-ticks shard_seals"),
    Step("rustfmt", 1, [], "cargo fmt --all --check"),
    Step("known-issues", 1, [], "python3 testing/ci/known_issues.py"),
    Step("features", 1, [], "scripts/check-features"),
    Step("script-lints", 1, ["python"], "scripts/python testing/ci/lint.py"),
    # The simulation's clock is fake, so these may wait for a core as long as they must. Each test starts a thread for every core.
    Step("seeds", Cores.SPARE, ["build"], f"{TESTS} --tests -- {SIMULATED} --test-threads 2"),
    Step("debug-seeds", Cores.SPARE, ["debug-build"], f"{DEBUG_TESTS} --tests -- {SIMULATED} --test-threads 2"),
    # These four reserve 32 cores.
    Step("tests", 8, ["build"], f"{TESTS} -- --skip {SIMULATED}"),
    Step("bugs-timed", Cores.QUIET, FETCHED, f"{BUGS} --list 0.3.0 --only fixed --timed --jobs $((($(nproc) + 3) / 4))"),
    Step("bugs", 8, FETCHED, f"{BUGS} --list 0.3.0 --only fixed --no-timed --jobs $(($(nproc) * 5 / 4))"),
    Step("debug-tests", 8, ["debug-build"], f"{DEBUG_TESTS} -- --skip {SIMULATED}"),
    # These take the cores that become free.
    Step("bugs-0.4", 8, FETCHED, f"{BUGS} --list 0.4.0 --only fixed --no-timed --jobs $(($(nproc) * 5 / 4))"),
    Step("bugs-0.4-timed", 8, FETCHED, f"{BUGS} --list 0.4.0 --only fixed --timed --jobs $((($(nproc) + 3) / 4))"),
    Step("audit-hostile", 8, BUILT, f"{AUDIT} --hostile --short --seed 1"),
    Step("clippy", 4, ["build"], f"cargo clippy {RELEASE} --all-targets -- -D warnings"),
    Step("miscompiled", 4, ["clippy"], "scripts/find-miscompiled"),  # The two would only wait for each other's lock.
    Step("audit-upgrade", 4, [*BUILT, "last-release"], f'{AUDIT} --short --upgrade-from "$(scripts/released-binary)"'),
    Step("audit-upgrade-0.3.1", 4, [*BUILT, "release-0.3.1"], f'{AUDIT} --short --upgrade-from "$({V0_3_1})"'),
    Step("audit-disks", 4, BUILT, f"{AUDIT} --short --seconds 1 --rate 100 --disk-faults 7 --rot 2"),
    Step("audit-episodes", 4, BUILT, f"{AUDIT} --short --seconds 1 --rate 100 --relational 1 --prepared 1 --files 1 --replays 2 --users 1"),
    Step("console", 4, ["kafka", "python", "console-lints"], "npm --prefix console test"),
    Step("audit-together", 4, [*BUILT, "kafka"], f"{AUDIT} {TOGETHER}"),
    Step("audit-drills", 4, BUILT, f"{AUDIT} --drills --short"),
    Step("audit-estimates", 4, BUILT, f"{AUDIT} --short --estimates"),
    Step("queries", 2, BUILT, f"{QUERIES} --families relational"),
    Step("queries-joins", 2, BUILT, f"{QUERIES} --families joins --queries 600"),
    Step("queries-charts", 2, BUILT, f"{QUERIES} --families charts --queries 300"),
    Step("queries-dates", 2, BUILT, f"{QUERIES} --families dates"),
    Step("queries-names", 2, BUILT, f"{QUERIES} --families names --queries 600"),
    Step("queries-everyday", 2, BUILT, f"{QUERIES} --families everyday,subqueries --queries 500"),
    Step("queries-postgresql", 2, BUILT, f"{QUERIES} --families names,relational --postgresql --routed-every 5 --queries 300"),
    Step("sketches", 2, BUILT, f"{BUGS} promise_sketches"),
    Step("audit-retention", 2, BUILT, f"{AUDIT} --short --seconds 1 --rate 100 --retention 4"),
    Step("bugs-open", 4, FETCHED, f"{BUGS} --only open --jobs $(nproc) --timeout 300"),
    Step("audit-plants", 4, BUILT, f"{AUDIT} --plants"),
    Step("bench", 2, ["kafka"], " && ".join(f"scripts/soak target/release/baton 10 {it}" for it in ("kafka", "small-portal", "small-production"))),
    Step("fleet", 4, ["kafka"], "python3 -B -m testing.fleet.rehearse"),
    Step("tutorial", 2, ["build"], "scripts/check-tutorial"),
]
