"""Runs the steps of testing/ci/steps.py, and prints what each took. Their logs stay in target/ci."""

import argparse
import sys
import time
from pathlib import Path

from .schedule import Outcome, Step, run_steps
from .steps import STEPS

LOGS = Path("target/ci")
BY_NAME = {step.name: step for step in STEPS}


def with_prerequisites(names: list[str]) -> set[str]:
    return set(names).union(*(with_prerequisites(BY_NAME[name].after) for name in names))


def verdict(outcome: Outcome) -> str:
    return "passed" if outcome.passed else "FAILED"


def print_table(steps: list[Step], outcomes: list[Outcome], started: float) -> None:
    print(f"\n{'step':20}{'':8}{'start, s':>10}{'wall, s':>10}{'CPU, s':>10}")
    for it in sorted(outcomes, key=lambda it: it.started):
        print(f"{it.step.name:20}{verdict(it):8}{it.started - started:10.0f}{it.seconds:10.0f}{it.cpu_seconds:10.0f}")
    for step in steps:
        if all(it.step != step for it in outcomes):
            print(f"{step.name:20}not run")
    print(f"{'all':38}{time.monotonic() - started:10.0f}{sum(it.cpu_seconds for it in outcomes):10.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__, epilog=f"steps: {', '.join(BY_NAME)}")
    parser.add_argument("steps", nargs="*", default=list(BY_NAME), help="run only these, and the steps that they need")
    names = parser.parse_args().steps
    if unknown := set(names) - BY_NAME.keys():
        parser.error(f"no step is named {', '.join(unknown)}; there are {', '.join(BY_NAME)}")
    steps = [step for step in STEPS if step.name in with_prerequisites(names)]

    LOGS.mkdir(parents=True, exist_ok=True)
    print(f"Running {len(steps)} steps. Their logs are in {LOGS}.", flush=True)
    started, outcomes = time.monotonic(), []
    for outcome in run_steps(steps, LOGS):
        outcomes.append(outcome)
        print(f"== [{time.monotonic() - started:4.0f} s] {outcome.step.name} {verdict(outcome)}", flush=True)
        if not outcome.passed:
            print(f"$ {outcome.step.command}\n{outcome.log.read_text(errors='replace')}\n== end of {outcome.log}", flush=True)
    print_table(steps, outcomes, started)
    failed = [it.step.name for it in outcomes if not it.passed]
    print(f"\n{len(outcomes) - len(failed)} passed, {len(failed)} failed", *failed, sep="\n  ")
    sys.exit(bool(failed) or len(outcomes) < len(steps))


main()
