"""Runs steps side by side, most of them on cores of their own."""

import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from enum import Enum, auto
from pathlib import Path

QUIET_CORES = 8


class Cores(Enum):
    """Where a step runs, if not on a number of cores that happen to be free."""

    ALL = auto()
    """It may use every core, and reserves none."""
    QUIET = auto()
    """It judges time, so it has the machine's last `QUIET_CORES` to itself."""
    SPARE = auto()
    """It has no deadline, so it gets the time that other steps leave idle, but not on a large machine's quiet cores."""


@dataclass(frozen=True)
class Step:
    name: str
    cores: int | Cores
    """A number says how many cores it has to itself, if the machine has so many."""
    after: list[str]
    """The steps that must have passed first."""
    command: str


@dataclass(frozen=True)
class Outcome:
    step: Step
    passed: bool
    started: float
    seconds: float
    cpu_seconds: float
    log: Path


def run_step(step: Step, cores: list[int], logs: Path) -> Outcome:
    log, started = logs / f"{step.name}.log", time.monotonic()
    # tini adopts the nodes of a cluster that is killed, so that their CPU time counts, and passes Ctrl-C on.
    wrappers = ["taskset", "--cpu-list", ",".join(map(str, cores)), "tini", "-s", "-g", "--"]
    if step.cores is Cores.SPARE:
        wrappers += ["chrt", "--idle", "0"]
    with log.open("w") as out:
        command = [*wrappers, "bash", "-euo", "pipefail", "-c", step.command]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=out, stderr=out)
    _, status, usage = os.wait4(process.pid, 0)
    return Outcome(step, status == 0, started, time.monotonic() - started, usage.ru_utime + usage.ru_stime, log)


def cores_for(step: Step, machine: list[int], free: list[int]) -> list[int] | None:
    """The cores that a step would run on, or `None` if it has to wait for them."""
    match step.cores:
        case Cores.ALL:
            return machine
        case Cores.SPARE:
            return machine[:-QUIET_CORES] if len(machine) >= 2 * QUIET_CORES else machine
        case Cores.QUIET:
            return machine[-QUIET_CORES:] if free[-QUIET_CORES:] == machine[-QUIET_CORES:] else None
        case count:
            return free[:count] if min(count, len(machine)) <= len(free) else None


def run_steps(steps: list[Step], logs: Path) -> Iterator[Outcome]:
    """Yields the outcomes as the steps end. A step that comes after a failed one is not run.

    Steps that are ready start in the list's order. None overtakes one that waits for cores, which could then wait until the end.
    """
    machine = sorted(os.sched_getaffinity(0))
    waiting, free = list(steps), list(machine)
    passed: set[str] = set()
    running: dict[Future[Outcome], list[int]] = {}
    with ThreadPoolExecutor(len(steps)) as pool:
        while True:
            for step in [it for it in waiting if passed.issuperset(it.after)]:
                if (cores := cores_for(step, machine, free)) is None:
                    break
                own = [] if step.cores in (Cores.ALL, Cores.SPARE) else cores
                free = [core for core in free if core not in own]
                waiting.remove(step)
                running[pool.submit(run_step, step, cores, logs)] = own
            if not running:
                return
            for ended in wait(running, return_when=FIRST_COMPLETED).done:
                outcome = ended.result()
                free = sorted(free + running.pop(ended))
                if outcome.passed:
                    passed.add(outcome.step.name)
                yield outcome
