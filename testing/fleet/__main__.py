"""Runs one machine's part of a large cluster. Give the same command on every machine; docs/development/fleet.md has the steps."""

import argparse
import resource
import shlex
import signal
import subprocess
import sys
from functools import partial
from pathlib import Path

from . import sample, services, work
from .layout import PUBLISHED, Layout
from .machine import Site, get, wait_for


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m testing.fleet", description=__doc__)
    parser.add_argument("layout", type=Path)
    parser.add_argument("kit", type=Path, help="what testing/fleet/make-kit has made")
    parser.add_argument("host", help="this machine's name in the layout")
    parser.add_argument("data", type=Path)
    parser.add_argument("results", type=Path)
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("run", help="start, load, take every step, and pack")
    verbs.add_parser("start", help="start whatever is not running")
    verbs.add_parser("load", help="make the table and load its history")
    verbs.add_parser("step", help="feed and ask, as the layout's step of this name says").add_argument("name")
    profile = verbs.add_parser("profile", help="list the dearest functions")
    profile.add_argument("name")
    profile.add_argument("seconds", type=int)
    verbs.add_parser("pack", help="put the samples and logs among the results")
    verbs.add_parser("stop", help="end the programs whose names begin thus, such as `broker`").add_argument("prefix")
    verbs.add_parser("kill", help="kill those, or all").add_argument("prefix", nargs="?", default="")
    verbs.add_parser("baton", help="run one of Baton's commands as the admin").add_argument("words", nargs=argparse.REMAINDER)
    verbs.add_parser("sample", help="record this machine's counters; `start` does it")
    return parser.parse_args()


def start(site: Site, layout: Path) -> None:
    site.start("sampler", shlex.join([sys.executable, "-B", "-m", __package__, *map(str, [layout, site.kit, site.me.host, site.data, site.results]), "sample"]))
    services.start_services(site)
    services.start_nodes(site)


def run(site: Site, layout: Path) -> None:
    start(site, layout)
    work.load(site)
    # The first step waits for all the history. A server's machine says that it has loaded its share by opening a port.
    if site.me.role == "server":
        site.start("loaded", f"{sys.executable} -m http.server --bind {site.bind} --directory {site.data}/published {PUBLISHED}")
    if site.is_first_driver:
        for host in site.layout.hosts_of("server"):
            wait_for(partial(get, f"http://{host}:{PUBLISHED}/"), work.LONGEST_LOAD_SECONDS)
    for name in site.layout.steps:
        work.step(site, name)
        if site.is_first_driver:
            work.publish(site, f"{name}.done")
        work.await_published(site, f"{name}.done")
        sample.pack(site)


def main() -> None:
    args = parse()
    layout = Layout.read(args.layout)
    me = next((machine for machine in layout.all() if machine.host == args.host), None)
    if me is None:
        sys.exit(f"the layout has no machine {args.host}")
    site = Site(layout, me, args.kit.resolve(), args.data.resolve(), args.results.resolve())
    for folder in site.data, site.results:
        folder.mkdir(parents=True, exist_ok=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    verbs = {
        "run": lambda: run(site, args.layout),
        "start": lambda: start(site, args.layout),
        "load": lambda: work.load(site),
        "step": lambda: work.step(site, args.name),
        "profile": lambda: sample.profile(site, args.name, args.seconds),
        "pack": lambda: sample.pack(site),
        "stop": lambda: site.stop(args.prefix, signal.SIGTERM),
        "kill": lambda: site.stop(args.prefix, signal.SIGKILL),
        "baton": lambda: site.run(f"baton {shlex.join(args.words)} --url {site.brokers.split(',')[0]}"),
        "sample": lambda: sample.sample_forever(site),
    }
    try:
        verbs[args.verb]()
    except subprocess.CalledProcessError as error:
        sys.exit(f"{error}\n{error.stderr or ''}")


main()
