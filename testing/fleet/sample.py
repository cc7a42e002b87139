"""Records where one machine's time goes: its own counters, those of each program and thread, and the nodes' phases."""

import contextlib
import gzip
import json
import os
import subprocess
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from .layout import HTTP
from .machine import Site, get, read_proc

SAMPLE_SECONDS = 5
METRICS_SECONDS = 15
LOG_BYTES = 200_000
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


def threads_of(pid: int) -> dict[str, list[float]]:
    """For each name of a thread, the seconds on a core and those in the queue for one."""
    totals: dict[str, list[float]] = {}
    for task in Path(f"/proc/{pid}").glob("task/*"):
        total = totals.setdefault(read_proc(f"{task}/comm").strip().rstrip("0123456789-"), [0, 0])
        for index, nanoseconds in enumerate(read_proc(f"{task}/schedstat").split()[:2]):
            total[index] = round(total[index] + int(nanoseconds) / 1e9, 2)
    return totals


def programs_of(site: Site) -> dict[str, Any]:
    stats = {name: (pid, read_proc(f"{pid}/stat").rpartition(") ")[2].split()) for name, pid in site.pids().items()}
    return {
        name: {"pid": pid, "cpu": sum(map(int, stat[11:15])) / TICKS_A_SECOND, "rss": int(stat[21]) * 4096, "threads": threads_of(pid)}
        for name, (pid, stat) in stats.items()
        if stat
    }


def metrics_of(site: Site) -> dict[str, float]:
    """The sums over this machine's nodes. Of the histograms' buckets, it has only those of the phases."""
    sums: dict[str, float] = defaultdict(float)
    for index in range(site.layout.processes.get(site.me.role, 0)):
        with contextlib.suppress(OSError):
            for line in get(f"http://{site.local}:{HTTP + index}/metrics").decode().splitlines():
                name, _, value = line.rpartition(" ")
                if name.startswith("baton_") and ("_bucket" not in name or "_phase_seconds" in name):
                    sums[name] += float(value)
    return sums


def sample_forever(site: Site) -> None:
    while True:
        time.sleep(SAMPLE_SECONDS - time.time() % SAMPLE_SECONDS)
        now = round(time.time())
        links = [line.replace(":", " ").split() for line in read_proc("net/dev").splitlines()[2:]]
        disks = [line.split() for line in read_proc("diskstats").splitlines() if " loop" not in line]
        sample = {
            "time": now,
            "role": site.me.role,
            "core_seconds": [int(ticks) / TICKS_A_SECOND for ticks in read_proc("stat").split()[1:9]],
            "programs": programs_of(site),
            "net": {link[0]: [int(link[1]), int(link[9])] for link in links},
            "disk": [512 * max((int(disk[index]) for disk in disks), default=0) for index in (5, 9)],
        }
        if now % METRICS_SECONDS == 0:
            sample["metrics"] = metrics_of(site)
        with (site.data / "samples.ndjson").open("a") as file:
            print(json.dumps(sample, separators=(",", ":")), file=file)


def profile(site: Site, name: str, seconds: int) -> None:
    """Lists the dearest functions of the first two machines of each of Baton's roles."""
    if site.me.index < 2 and site.me.role in site.layout.processes:
        site.run(f"perf record -q -e cpu-clock -F 299 -a -o {site.data}/perf.data sleep {seconds}")
        report = ["perf", "report", "-q", "-i", f"{site.data}/perf.data", "--sort", "comm,sym", "--percent-limit", "0.02", "-n"]
        lines = subprocess.check_output(report, env=site.environment(), text=True).splitlines()
        (site.results / f"{name}.profile").write_text("".join(line[:220].rstrip() + "\n" for line in lines))


def pack(site: Site) -> None:
    """Compresses the samples and the end of each log into the folder for results."""
    for file in [*site.data.glob("*.log"), *site.data.glob("samples.ndjson")]:
        content = file.read_bytes()
        (site.results / f"{file.name}.gz").write_bytes(gzip.compress(content[-LOG_BYTES:] if file.suffix == ".log" else content))
