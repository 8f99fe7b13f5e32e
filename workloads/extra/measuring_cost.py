"""Profiles servers with async-profiler, to say what share of their CPU goes into measuring and judging waits.

ASYNC_PROFILER names its library, libasyncProfiler.so. Time in the kernel counts for the Java code that called it.
"""
import os
import re
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

MEASURING = (r"(core|server)/metrics/|AppendLatencies|Latency(Sampler|Api)|WriteLatencies|(Copy|Relay)Times|ProcessCpu"
             r"|Timings|membership/(Blame|SlowNodes)|SlowCopies|RelayAdvisor")
# Each part leaves out those before it. Timers read the clock too, and heartbeats do more than carry the measurements.
PARTS = {"measuring": MEASURING, "clock": "clock_gettime|javaTimeNanos", "heartbeats": "[hH]eartbeat",
         "load": "LoadMeter|core/load/"}


def tell_profilers(pids: Iterable[int], order: str) -> None:
    library = os.environ["ASYNC_PROFILER"]
    commands = [["jcmd", str(pid), "JVMTI.agent_load", library, f'"{order}"'] for pid in pids]
    for jcmd in [subprocess.Popen(command, stdout=subprocess.DEVNULL) for command in commands]:
        jcmd.wait()


def measuring_cost(pids: Iterable[int], seconds: float, folder: Path) -> str:
    tell_profilers(pids, "start,event=cpu,interval=2ms")
    time.sleep(seconds)
    tell_profilers(pids, f"stop,collapsed,file={folder}/%p.stacks")
    samples = dict.fromkeys([*PARTS, "other"], 0)
    for profile in folder.glob("*.stacks"):
        for line in profile.read_text().splitlines():
            stack, count = line.rsplit(" ", 1)
            samples[next((part for part, frames in PARTS.items() if re.search(frames, stack)), "other")] += int(count)
    total = sum(samples.values())
    return f"of {total} samples: " + ", ".join(f"{part} {count / total:.2%}" for part, count in samples.items())
