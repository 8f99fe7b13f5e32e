"""Samples the kernel's counts for some processes' threads, to say afterwards what was busy at a bad moment."""
import bisect
import collections
import os
import re
import resource
import time
from collections.abc import Callable
from pathlib import Path

INTERVAL_S = 0.02
SHOWN = 4


class BusyThreads:
    def __init__(self) -> None:
        self.names: list[str] = []
        self.times: list[float] = []
        self.samples: list[list[bytes]] = []
        self.stolen_ticks: list[int] = []

    def watch(self, processes: dict[int, str], is_over: Callable[[], bool]) -> str:
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        files = []
        for pid, process in processes.items():
            for task in Path(f"/proc/{pid}/task").iterdir():
                try:
                    thread = re.sub(r"[-#]?\d*(-\d*)*$| CompilerThre", "", (task / "comm").read_text().strip())
                    files.append(os.open(task / "schedstat", os.O_RDONLY))
                except OSError:
                    continue
                self.names.append(f"{process.replace('node-', 'n')} {thread}")
        while not is_over():
            self.times.append(time.time())
            self.stolen_ticks.append(int(Path("/proc/stat").read_text().split(maxsplit=9)[8]))
            self.samples.append([read(file) for file in files])
            time.sleep(max(0, self.times[-1] + INTERVAL_S - time.time()))
        return "threads: % running/% waiting for a core, those furthest above the second before"

    def at(self, moment: float) -> str:
        first = bisect.bisect(self.times, moment) - 1
        last = bisect.bisect(self.times, moment + INTERVAL_S)
        if first < 1 or last >= len(self.samples):
            return ""
        now = self.shares(first, last)
        before = self.shares(max(0, first - int(1 / INTERVAL_S)), first)
        rises = collections.Counter({i: self.weight(i, share) - self.weight(i, before[i]) / 2 for i, share in now.items()})
        threads = ", ".join(f"{self.names[i]} {now[i][0]:.0f}/{now[i][1]:.0f}" for i, _ in rises.most_common(SHOWN))
        stolen = (self.stolen_ticks[last] - self.stolen_ticks[first]) / os.sysconf("SC_CLK_TCK")
        cores = sum(share[0] for share in now.values()) / 100
        return f"{cores:.0f}+{stolen / (self.times[last] - self.times[first]):.0f} stolen cores; {threads}"

    def weight(self, thread: int, share: list[float]) -> float:
        """No append waits for a compiler."""
        return share[0] if self.names[thread].endswith(("C1", "C2")) else sum(share)

    def shares(self, first: int, last: int) -> dict[int, list[float]]:
        percent = (self.times[last] - self.times[first]) * 1e7
        return {i: [(int(b) - int(a)) / percent for a, b in zip(old.split()[:2], new.split()[:2], strict=True)]
                for i, (old, new) in enumerate(zip(self.samples[first], self.samples[last], strict=True)) if new}


def read(file: int) -> bytes:
    try:
        return os.pread(file, 64, 0)
    except OSError:
        return b""
