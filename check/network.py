"""Network cuts on loopback. Each process has its own group id, by which nftables marks the connections it opens."""

import subprocess
import threading

# How a cut treats the calls from one process to a port. Calls in the other direction are another cut.
WAYS = {
    "requests lost": "tcp dport {port} drop",
    "replies lost": "tcp sport {port} drop",
    "reset": "tcp dport {port} reject with tcp reset",
    "lossy": "tcp dport {port} numgen random mod 100 < 30 drop",
}


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Network:
    """Only for a network namespace of our own, which scripts/check makes."""

    def __init__(self):
        self.cuts, self.lock = [], threading.Lock()
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        nft("""table ip check {
                 chain callers { type filter hook output priority 0; }
                 chain cuts { type filter hook input priority 0; }
               }""")

    def join(self, process):
        nft(f"add rule ip check callers meta skgid {process.group} ct direction original ct mark set {process.group}")

    def cut(self, calls, way):
        """Cuts each (caller, callee) of `calls`, and returns the function that heals them."""
        rules = [f"ct mark {a.group} " + WAYS[way].format(port=port) for a, b in calls if a != b for port in b.ports]
        self._change(self.cuts.append, rules)
        return lambda: self._change(self.cuts.remove, rules)

    def _change(self, edit, rules):
        with self.lock:
            edit(rules)
            adds = [f"add rule ip check cuts {rule}" for cut in self.cuts for rule in cut]
            nft("\n".join(["flush chain ip check cuts", *adds]))
