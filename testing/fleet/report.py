"""Makes the tables of where a step's time went: python3 -m testing.fleet.report BATON FOLDER STEP

FOLDER has a folder with each machine's results. It exits with 1 if a sampled answer is wrong.
"""

import gzip
import json
import re
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from statistics import median
from typing import Any

Sample = dict[str, Any]
BATON_ROLES = ["coordinator", "broker", "ingester", "server"]
SMALLEST_SHOWN = 0.05


def figures_of(first: Sample, last: Sample) -> dict[str, float]:
    """What one machine did in each second between two samples."""
    user, nice, system, idle, iowait, irq, softirq, steal = (b - a for a, b in zip(first["core_seconds"], last["core_seconds"]))
    links = [[b - a for a, b in zip(first["net"][link], last["net"][link])] for link in first["net"] if link != "lo"] or [[0, 0]]
    sums: dict[str, float] = defaultdict(float)
    sums |= {"Busy cores": user + nice + system + irq + softirq, "Waiting for disks": iowait, "Kept by the hosts": steal, "Idle": idle}
    sums |= {"MB/s received": max(it[0] for it in links) / 1e6, "MB/s sent": max(it[1] for it in links) / 1e6}
    sums |= {f"MB/s {way} disk": (b - a) / 1e6 for way, a, b in zip(["from", "to"], first["disk"], last["disk"])}
    for name, after in last["programs"].items():
        before, kind = first["programs"].get(name), name.split("-")[0]
        if before and before["pid"] == after["pid"]:
            sums[f"Cores of {'Baton' if kind in BATON_ROLES else kind}"] += after["cpu"] - before["cpu"]
            for thread in before["threads"].keys() & after["threads"].keys() if kind in BATON_ROLES else []:
                for what, a, b in zip(["running", "queued for a core"], before["threads"][thread], after["threads"][thread]):
                    sums[f"Threads `{thread}` {what}"] += b - a
    return {name: value / (last["time"] - first["time"]) for name, value in sums.items()}


def machines_table(machines: list[list[Sample]]) -> Iterator[str]:
    figures: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for samples in machines:
        for name, value in figures_of(samples[0], samples[-1]).items():
            figures[name][samples[0]["role"]].append(value)
    roles = Counter(samples[0]["role"] for samples in machines)
    yield "| In all (a machine's median; most) | " + " | ".join(f"{count} × {role}" for role, count in roles.items()) + " |"
    yield "|---|" + "--:|" * len(roles)
    for name, by_role in sorted(figures.items()):
        if any(sum(values) >= SMALLEST_SHOWN for values in by_role.values()):
            cells = (f"{sum(it):.1f} ({median(it):.1f}; {max(it):.1f})" if (it := by_role[role]) else "" for role in roles)
            yield f"| {name} | {' | '.join(cells)} |"


def quantile(buckets: dict[float, float], share: float) -> float:
    """Interpolates in a histogram, whose counts include those of all lower buckets."""
    wanted, lower, below = share * max(buckets.values()), 0.0, 0.0
    for bound, count in sorted(buckets.items()):
        if count >= wanted:
            return lower + (bound - lower) * (wanted - below) / (count - below)
        lower, below = bound, count
    raise ValueError("the histogram is empty")


def phases_table(machines: list[list[Sample]]) -> Iterator[str]:
    buckets: dict[str, dict[float, float]] = defaultdict(lambda: defaultdict(float))
    seconds: dict[str, float] = defaultdict(float)
    for samples in machines:
        metrics = [sample["metrics"] for sample in samples if "metrics" in sample]
        for key, value in metrics[-1].items() if metrics else []:
            if match := re.fullmatch(r"baton_(\w+)_phase_seconds_(bucket|sum)\{(.*)\}", key):
                labels = dict(re.findall(r'(\w+)="([^"]*)"', match[3]))
                bound, growth = labels.pop("le", ""), value - metrics[0].get(key, 0)
                phase = labels.pop("phase", "")
                name = ", ".join([match[1], *(f"{label} {text}" for label, text in sorted(labels.items())), phase])
                if bound:
                    buckets[name][float(bound)] += growth
                else:
                    seconds[name] += growth
    yield "| Phase | Count | Mean, ms | Median | p99 |"
    yield "|---|--:|--:|--:|--:|"
    for name, counts in sorted(buckets.items()):
        if (count := max(counts.values())) > 0:
            times = [seconds[name] / count, quantile(counts, 0.5), quantile(counts, 0.99)]
            yield f"| {name} | {count:.0f} | {' | '.join(f'{1000 * it:.2f}' for it in times)} |"


def report(baton: str, folder: Path, step: str) -> int:
    saved = sorted(map(str, folder.glob(f"*/{step}.saved")))
    judged = subprocess.run([baton, "bench", "judge", *saved], stdout=subprocess.PIPE, text=True, check=False)
    *lines, summary = judged.stdout.splitlines()
    print(*lines, sep="\n")
    recorded = [[json.loads(line) for line in gzip.decompress(file.read_bytes()).splitlines()] for file in sorted(folder.glob("*/samples.ndjson.gz"))]
    for rate in json.loads(summary)["steps"]:
        during = ([it for it in samples if rate["from"] <= 1000 * it["time"] <= rate["to"]] for samples in recorded)
        machines = [samples for samples in during if len(samples) > 1]
        print(f"\nAt {rate['qps']} queries/s:\n", *machines_table(machines), "", *phases_table(machines), sep="\n")
    return judged.returncode


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    sys.exit(report(sys.argv[1], Path(sys.argv[2]), sys.argv[3]))
