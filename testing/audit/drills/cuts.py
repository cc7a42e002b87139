"""Network cuts by who opened the connection, so that one node can call another while it cannot be called back. They need nftables."""

import collections
import itertools
import subprocess

from ..cluster import HTTP, PEER

PORTS = f"{{ {PEER}, {HTTP} }}"  # The members of etcd and Kafka use both among themselves.
# What each kind of cut does on the host that is called: the hook of the rule, and the rule.
KINDS = {
    "requests lost": ("input", "ip saddr {caller} tcp dport {ports} drop"),
    "replies lost": ("output", "ip daddr {caller} tcp sport {ports} drop"),
    "reset": ("input", "ip saddr {caller} tcp dport {ports} reject with tcp reset"),
    "lossy": ("input", "ip saddr {caller} tcp dport {ports} numgen random mod 100 < 30 drop"),
}
NUMBERS = itertools.count()


def nft(cluster, node, script):
    subprocess.run([*cluster.network.on(node.host), "nft", "-f", "-"], input=script, text=True, check=True)


def cut_calls(cluster, calls, kind):
    """A fault that cuts each (caller, callee) of `calls`. Each cut has a table of its own, so that cuts can overlap."""
    table, (hook, rule) = f"cut{next(NUMBERS)}", KINDS[kind]
    rules = collections.defaultdict(list)
    for caller, callee in calls:
        if caller is not callee:
            rules[callee].append(rule.format(caller=caller.host, ports=PORTS))
    for callee, lines in rules.items():
        nft(cluster, callee, "\n".join([f"table ip {table} {{", "chain calls {", f"type filter hook {hook} priority 0;", *lines, "}", "}"]))
    yield kind
    for callee in rules:
        nft(cluster, callee, f"delete table ip {table}")
