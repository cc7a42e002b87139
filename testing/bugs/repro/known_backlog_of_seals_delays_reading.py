#!/usr/bin/env python3
"""After 40 s of faults, a partition's events stay unseen for over 15 s, while it works off a backlog of small seals.

Promise: B3, "While ingestion is healthy, logged events become visible within 15 seconds".
Cause: fetching an inherited tail took all the memory that each handoff freed. crates/ingest/tests/one_partition.rs tests that without a seed.
Right: the seed passes, as its neighbour does. Any change to the simulated code gives a seed another run, so a pass alone proves no fix.
"""
from _known import *

SIM = os.path.abspath(os.environ.get("SIM", os.path.join(os.path.dirname(BINARY), "baton-sim")))


def failures(seed):
    said = subprocess.run([SIM, "--first", str(seed), "--seeds", "1"], capture_output=True, text=True).stdout
    need("1 seeds from" in said, "the simulation did not end")
    return [line for line in said.splitlines() if "FAILS" in line]


def main():
    need(os.path.exists(SIM), "no baton-sim: run cargo build --release --workspace")
    need(not failures(983_187), "the control fails too")
    promised(not (found := failures(983_188)), f"{found}")


run(main)
