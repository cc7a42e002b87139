"""Runs the named cases of ../cases in turn on one cluster, and prints `NAME: VERDICT` for each. ../cases/README.md has their format."""

import json
import re
import sys
from collections.abc import Iterator
from itertools import product
from pathlib import Path
from typing import Any

from _sql import ask
from harness import Cluster, need, promised, run, verdict, with_plain_time
from ruamel.yaml import YAML

Names = Step = dict[str, Any]

PLACEHOLDER = re.compile(r"<(\w+)>")
# For each kind of check: what a wrong answer counts as, and whether the query may be refused.
CHECKS = {"control": (need, False), "right": (promised, False), "right_or_refused": (promised, True)}
# The keys whose placeholders are filled in when their step runs. The other keys hold steps or names.
FILLED_KEYS = {"create", "columns", "settings", "load", "rows", "files", "flags", "with", "in_order", "refused"}
KEYS = {*FILLED_KEYS, *CHECKS, "let", "for", "do", "include", "unless_refused"}


def read(name: str) -> list[Step]:
    return YAML(typ="safe", pure=True).load(Path(__file__).parent.parent / "cases" / f"{name}.yaml")


def fill(value: Any, names: Names) -> Any:
    """Replaces each `<name>`, also within what it stands for. A string that is only a placeholder takes the value's type."""
    if isinstance(value, list):
        return [fill(it, names) for it in value]
    if isinstance(value, dict):
        return {fill(key, names): fill(it, names) for key, it in value.items()}
    if not isinstance(value, str):
        return value
    if whole := PLACEHOLDER.fullmatch(value):
        return fill(names[whole[1]], names)
    return PLACEHOLDER.sub(lambda found: str(fill(found[0], names)), value)


def combinations(loops: Names) -> Iterator[Names]:
    """Each combination of the values of a `for`."""
    choices = []
    for key, values in loops.items():
        rows = values.items() if isinstance(values, dict) else values
        choices.append([dict(zip(key.split(), row if " " in key else [row], strict=True)) for row in rows])
    for chosen in product(*choices):
        yield {name: value for choice in chosen for name, value in choice.items()}


def load(cluster: Cluster, step: Step, may_refuse: bool) -> bool:
    """Loads the step's rows or files, and returns whether they were taken."""
    files = step.get("files") or {"rows.ndjson": "".join(json.dumps(with_plain_time(row)) + "\n" for row in step["rows"])}
    paths = [cluster.file(name, text) for name, text in files.items()]
    table = step.get("create") or step["load"]
    return cluster.cli("load", table, *paths, *step.get("flags", []), check=not may_refuse).returncode == 0


def run_step(cluster: Cluster, written: Step, names: Names) -> None:
    step = {key: fill(value, names) if key in FILLED_KEYS else value for key, value in written.items()}
    if "include" in step:
        run_steps(cluster, read(step["include"]), names)
    if "create" in step:
        cluster.create(step["create"], step["columns"], **step.get("settings", {}))
    if step.keys() & {"load", "rows", "files", "unless_refused"} and load(cluster, step, "unless_refused" in step):
        run_steps(cluster, step.get("unless_refused", []), names)
    fields = step.get("with", {})
    for kind, (judge, may_refuse) in CHECKS.items():
        for query, rows in step.get(kind, {}).items():
            judge(*ask(cluster, fill(query, names), fill(rows, names), may_refuse, step.get("in_order", False), **fields))
    for query in step.get("refused", []):
        status, reply = cluster.sql(query, **fields)
        promised(status == 400, f"{query} with {fields} was not refused, but got {status} {reply}")
    run_steps(cluster, step.get("do", []), names)


def run_steps(cluster: Cluster, steps: list[Step], names: Names) -> None:
    for step in steps:
        need(step.keys() <= KEYS, f"a step has the unknown keys {step.keys() - KEYS}")
        names = names | step.get("let", {})
        for combination in combinations(step.get("for", {})):
            run_step(cluster, step, names | combination)


def main() -> None:
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as cluster:
        failed = []
        for name in sys.argv[1:]:
            status, said = verdict(lambda name=name: run_steps(cluster, read(name), {}))
            print(f"{name}: {said}", flush=True)
            if status:
                failed.append(name)
            for table in cluster.call("/v1/status")[1]["tables"]:
                cluster.cli("table", "drop", table["name"], "--yes")
        promised(not failed, f"these cases failed: {failed}")


if __name__ == "__main__":
    run(main)
