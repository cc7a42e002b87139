"""Runs a real cluster under load and faults, records what its clients see, and holds that against the promises."""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import record
from cluster import KAFKA_JARS
from judge import CHECKS, TIMINGS, Judge
from plants import Plants
from run import run

RELEASE = Path(__file__).resolve().parent.parent / "target/release"
KAFKA_CLIENT = "confluent-kafka>=2.3,<3"
UNSHARE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]


def parse():
    parser = argparse.ArgumentParser("scripts/check", description=__doc__)
    add, length = parser.add_argument, parser.add_mutually_exclusive_group().add_argument
    length("--short", action="store_true", help="a minute of faults")
    length("--faults", type=int, default=60, metavar="N", help="how many (default: 60, about ten minutes)")
    length("--judge", type=Path, metavar="DIR", help="only judge the record that an earlier run has kept")
    add("--log", choices=["builtin", "kafka"], default="builtin")
    add("--catalog", choices=["files", "etcd"], default="files")
    add("--deep", choices=["dir", "s3"], default="dir")
    add("--seed", type=int, default=random.randrange(10**6), help="fixes what is drawn, but not how processes race")
    add("--pace", type=float, default=1, metavar="X", help="X times the 400 events and 30 queries a second")
    add("--only", default="", metavar="WORD", help="only the faults with this in their name or role")
    add("--timings", action="store_true", help="fail if the 5 s or the 15 s are missed; for a quiet machine")
    add("--baton", type=Path, default=RELEASE / "baton", metavar="PATH")
    add("--testkit", type=Path, default=RELEASE / "baton-testkit", metavar="PATH", help="serves S3, fetches Kafka")
    add("--dir", type=Path, help="a new directory for data, logs and the record (default: a temporary one)")
    add("--keep", action="store_true", help="keep that directory even if all is well")
    add("--prepared", action="store_true", help=argparse.SUPPRESS)
    add("--own-network", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def prepare(options):
    """Fetches what the run needs, then starts this program again, in a network of its own if that is allowed."""
    python = sys.executable
    if not options.baton.exists():
        sys.exit(f"{options.baton} is missing: run `cargo build --release`, or give --baton")
    if options.log == "kafka":
        venv = KAFKA_JARS.parent.parent / "check-venv"
        python = str(venv / "bin/python")
        if not venv.exists():
            subprocess.run([sys.executable, "-m", "venv", venv], check=True)
        subprocess.run([python, "-m", "pip", "install", "-q", "--disable-pip-version-check", KAFKA_CLIENT], check=True)
        if not KAFKA_JARS.exists():
            with subprocess.Popen([options.testkit, "kafka"], stdout=subprocess.PIPE) as fetching:
                fetching.stdout.readline()
                fetching.terminate()
    again = [python, *sys.argv, "--prepared"]
    tools = all(map(shutil.which, ["unshare", "nft", "ip"]))
    if tools and subprocess.run([*UNSHARE, "nft", "add table ip check"], capture_output=True).returncode == 0:
        os.execvp("unshare", [*UNSHARE, *again, "--own-network"])
    print("NO NETWORK CUTS in this run: they need root, nftables and iproute2", flush=True)
    os.execv(python, again)


def report(options):
    """Prints the verdicts, and returns how many checks failed."""
    judge, results = Judge(record.read(options.dir / "record.jsonl")), []
    for check, promise in CHECKS.items():
        failures, counts = judge.failures[check], options.timings or check not in TIMINGS
        results += [not failures] if counts else []
        print(f"{'ok' if not failures else 'FAILED' if counts else 'missed':7}{check}: {promise}")
        for text in failures[:5]:
            print(f"         {text[:700]}")
        if failures:
            (options.dir / f"failed-{check}.txt").write_text("\n".join(failures) + "\n")
            print(f"         {len(failures)} in all: {options.dir}/failed-{check}.txt")
    if not judge.failures["recovery"] and not judge.failures["coverage"]:  # The plants start from a good ending.
        for plant, caught in Plants(judge).outcomes():
            results.append(caught)
            print(f"{'ok' if caught else 'FAILED':7}planted and caught: {plant}")
    print(*judge.counts(), sep="\n")
    if all(results) and not options.keep and not options.judge:
        shutil.rmtree(options.dir)
    else:
        print(f"the record and the logs are in {options.dir}")
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return results.count(False)


def main():
    options = parse()
    if options.judge:
        options.dir = options.judge
    elif not options.prepared:
        prepare(options)
    else:
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        options.dir = (options.dir or Path(tempfile.mkdtemp(prefix="baton-check-"))).resolve()
        print(f"seed {options.seed}, log {options.log}, catalog {options.catalog}, deep storage {options.deep}")
        run(options)
    sys.exit(1 if report(options) else 0)


main()
