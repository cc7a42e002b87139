"""An address for each node, in a network namespace of its own, so that packets between any two can be lost."""

import collections
import os
import random
import subprocess
import sys
import threading

INSIDE = "BATON_AUDIT_INSIDE"
NOBODY = "02:00:00:00:00:ff"


def enter():
    """Runs this program again with a private network, and so that all it starts ends with it, where that is allowed."""
    unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"] + ["-r"] * (os.geteuid() != 0)
    trial = "ip link add name a0 type bridge && ip link add name a1 type veth peer name a2"
    if INSIDE not in os.environ and subprocess.run([*unshare, "sh", "-c", trial], capture_output=True).returncode == 0:
        os.execvpe("unshare", [*unshare, sys.executable, "-m", "audit", *sys.argv[1:]], {**os.environ, INSIDE: "1"})


class Network:
    """The hosts and the cuts between them. Without namespaces, nodes get loopback addresses and cannot be cut off."""

    def __init__(self):
        self.private = INSIDE in os.environ
        self.subnet = "10.99.0" if self.private else f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self.holders = {}
        self.cuts = collections.Counter()
        self.lock = threading.Lock()
        if self.private:
            self.ip(None, "link set lo up", "link add name hub address 02:00:00:00:00:01 type bridge",
                    f"addr add {self.subnet}.1/24 dev hub", "link set hub up")

    def add(self):
        n = len(self.holders) + 2
        host = f"{self.subnet}.{n}"
        self.holders[host] = None
        if self.private:
            holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep inf"], stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.holders[host] = holder
            self.ip(None, f"link add name v{n} type veth peer name eth0 netns {holder.pid}", f"link set v{n} master hub up")
            self.ip(host, "link set lo up", f"addr add {host}/24 dev eth0", "link set eth0 up")
        return host

    def on(self, host):
        """What to put before a command to run it on that host."""
        return ["nsenter", "--net", "--target", str(self.holders[host].pid)] if self.holders.get(host) else []

    def ip(self, host, *commands):
        subprocess.run([*self.on(host), "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def cut(self, pairs, by=1):
        """Loses what is sent from the first of each pair to the second, silently. `by=-1` undoes it."""
        with self.lock:
            commands = collections.defaultdict(list)
            for source, target in pairs:
                self.cuts[source, target] += by
                commands[source].append(f"neigh replace {target} lladdr {NOBODY} nud permanent dev eth0"
                                        if self.cuts[source, target] else f"neigh del {target} dev eth0")
            for source, lines in commands.items():
                self.ip(source, *lines)
