"""Runs a small fleet on this machine's loopback addresses, and makes its report: python3 -m testing.fleet.rehearse"""

import contextlib
import io
import json
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from .layout import Layout
from .report import report

HERE = Path(__file__).parent
LONGEST_RUN_SECONDS = 600
# The report must have these rows.
WANTED = ["| Cores of Baton |", "| query, ", "| event, "]


def run_machines(folder: Path) -> None:
    layout, kit = folder / "layout.json", folder / "kit"
    fields = json.loads((HERE / "rehearsal.json").read_text())
    # The ports are fixed, so each rehearsal has addresses of its own.
    hosts = f"127.{random.randrange(100, 200)}.{random.randrange(256)}.{{}}"
    layout.write_text(json.dumps({**fields, "hosts": hosts}))
    subprocess.run([HERE / "make-kit", kit], check=True)

    def on_all(verb: str) -> list[subprocess.Popen[bytes]]:
        fleet = [sys.executable, "-B", "-m", "testing.fleet", str(layout), str(kit)]
        hosts = [machine.host for machine in Layout.read(layout).all()]
        return [subprocess.Popen([*fleet, host, f"{folder}/data/{host}", f"{folder}/results/{host}", verb]) for host in hosts]

    running, deadline = on_all("run"), time.monotonic() + LONGEST_RUN_SECONDS
    try:
        while (codes := {process.poll() for process in running}) != {0}:
            if codes - {0, None} or time.monotonic() > deadline:
                for log in sorted(folder.glob("data/*/*.log")):
                    print(f"== {log}", *log.read_text().splitlines()[-5:], sep="\n")
                sys.exit("a machine's part has failed, or has not ended")
            time.sleep(0.5)
    finally:
        for process in running:
            process.kill()
        for process in running + on_all("kill"):
            process.wait()


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="baton-fleet-") as name, contextlib.ExitStack() as stack:
        folder, tables = Path(name), io.StringIO()
        run_machines(folder)
        stack.callback(lambda: print(tables.getvalue()))
        with contextlib.redirect_stdout(tables):
            status = report(f"{folder}/kit/bin/baton", folder / "results", "steady")
        missing = [row for row in WANTED if row not in tables.getvalue()]
        sys.exit(f"the report lacks {missing}" if missing else status)


main()
