"""Measures each node's memory and CPU time, with those of its children, and kills a node that is far over its memory.

The sampling runs in a process of its own, so that the clients' threads cannot delay it.
"""

import collections
import contextlib
import multiprocessing
import os
import signal
import time

SAMPLE_SECONDS = .01
# A node is killed at this multiple of its `--memory`, to protect the machine. The audit has failed long before.
KILL_FACTOR = 2
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
FORKED_WITHOUT_EXEC = 0x40  # PF_FORKNOEXEC, in the flags of /proc/PID/stat.

Process = collections.namedtuple("Process", "parent cpu_seconds anonymous_bytes virtual_bytes before_exec")


def read_process(pid):
    """None if the process has ended. Its CPU time includes that of the children which it has waited for."""
    try:
        with open(f"/proc/{pid}/stat") as stat, open(f"/proc/{pid}/status") as status:
            fields = stat.read().rpartition(")")[2].split()
            kib = sum(int(line.split()[1]) for line in status if line.startswith(("RssAnon:", "VmSwap:")))
        return Process(int(fields[1]), sum(map(int, fields[11:15])) / TICKS_PER_SECOND, kib * 1024, int(fields[20]),
                       bool(int(fields[6]) & FORKED_WITHOUT_EXEC))
    except (OSError, IndexError):
        return None


def family(pid, parents):
    """The process and all of its descendants."""
    members = [pid]
    for member in members:
        members += [child for child, parent in parents.items() if parent == member]
    return members


def anonymous_bytes(processes):
    """A child that is just being started shows its parent's memory as its own until it calls exec, and is left out."""
    def borrows_memory(process):
        parent = processes.get(process.parent)
        return process.before_exec and parent and parent.virtual_bytes == process.virtual_bytes

    return sum(process.anonymous_bytes for process in processes.values() if not borrows_memory(process))


class Meter:
    def __init__(self, nodes, memory_bytes):
        context = multiprocessing.get_context("fork")
        self.nodes, self.memory_bytes = nodes, memory_bytes
        self.pids = context.RawArray("q", len(nodes))
        self.peaks = context.Array("q", len(nodes))
        self.own_at_peak = context.RawArray("q", len(nodes))
        self.cpu = context.RawArray("d", len(nodes))
        self.follow()
        self.sampler = context.Process(target=self.sample, args=(os.getpid(),), daemon=True)
        self.sampler.start()

    def follow(self):
        """To be called after a node has been started again."""
        self.pids[:] = [node.process.pid for node in self.nodes]

    def take_peaks(self):
        """The most memory that each node has had since the last call, and how much of that was its own process's."""
        if not self.sampler.is_alive():
            raise RuntimeError("the process that samples memory has ended")
        with self.peaks.get_lock():
            peaks = list(zip(self.peaks[:], self.own_at_peak))
            self.peaks[:] = [0] * len(peaks)
        return dict(zip(self.nodes, peaks))

    def cpu_seconds(self):
        return dict(zip(self.nodes, self.cpu))

    def close(self):
        self.sampler.kill()
        self.sampler.join()

    def sample(self, audit_pid):
        parents = {}
        while os.getppid() == audit_pid:
            alive = [int(name) for name in os.listdir("/proc") if name.isdigit()]
            parents = {pid: parents[pid] if pid in parents else getattr(read_process(pid), "parent", None) for pid in alive}
            for i, pid in enumerate(self.pids):
                processes = {member: process for member in family(pid, parents) if (process := read_process(member))}
                used = anonymous_bytes(processes)
                self.cpu[i] = sum(process.cpu_seconds for process in processes.values())
                with self.peaks.get_lock():
                    if used > self.peaks[i] and pid in processes:
                        self.peaks[i], self.own_at_peak[i] = used, processes[pid].anonymous_bytes
                if used > KILL_FACTOR * self.memory_bytes:
                    for member in processes:
                        with contextlib.suppress(ProcessLookupError):
                            os.kill(member, signal.SIGKILL)
            time.sleep(SAMPLE_SECONDS)
