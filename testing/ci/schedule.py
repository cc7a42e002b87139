"""Runs steps side by side, each on cores of its own."""

import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Step:
    name: str
    cores: int
    """How many cores it has to itself, if the machine has so many. With 0, it may use all and reserves none."""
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
    with log.open("w") as out:
        command = [*wrappers, "bash", "-euo", "pipefail", "-c", step.command]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=out, stderr=out)
    _, status, usage = os.wait4(process.pid, 0)
    return Outcome(step, status == 0, started, time.monotonic() - started, usage.ru_utime + usage.ru_stime, log)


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
                if min(step.cores, len(machine)) > len(free):
                    break
                own, free = free[: step.cores], free[step.cores :]
                waiting.remove(step)
                running[pool.submit(run_step, step, own or machine, logs)] = own
            if not running:
                return
            for ended in wait(running, return_when=FIRST_COMPLETED).done:
                outcome = ended.result()
                free = sorted(free + running.pop(ended))
                if outcome.passed:
                    passed.add(outcome.step.name)
                yield outcome
