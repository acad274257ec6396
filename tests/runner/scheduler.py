"""One queue of processes, longest first, admitted by the cores and memory that they declare."""

import contextlib
import math
import os
import re
import subprocess
import time
from collections.abc import Callable, Generator, Iterable
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from .demands import UNDECLARED, Demand

POLL_SECONDS = 0.05
# Even a job that mostly waits is charged this many cores, so that it finds one free when it wakes.
LEAST_CORES = 0.4


@dataclass
class Job:
    name: str
    command: list[str]
    folder: Path
    # Given this job's output, the jobs that had to wait for it.
    followers: Callable[[str], Iterable["Job"]] | None = None


@dataclass
class Outcome:
    job: Job
    status: int
    output: str
    used: Demand


@dataclass
class Running:
    job: Job
    declared: Demand
    process: "subprocess.Popen[bytes]"
    log: Path
    began: float = field(default_factory=time.monotonic)
    peak_bytes: int = 0

    def family(self) -> list[psutil.Process]:
        first = psutil.Process(self.process.pid)
        return [first, *first.children(recursive=True)]

    def weigh(self) -> None:
        total = 0
        for process in self.family():
            with contextlib.suppress(psutil.Error):
                memory = process.memory_info()
                total += memory.rss - memory.shared
        self.peak_bytes = max(self.peak_bytes, total)

    def outcome(self) -> Outcome | None:
        pid, status, usage = os.wait4(self.process.pid, os.WNOHANG)
        if not pid:
            return None
        self.process.returncode = os.waitstatus_to_exitcode(status)
        seconds = time.monotonic() - self.began
        cores = (usage.ru_utime + usage.ru_stime) / seconds
        gibibytes = max(self.peak_bytes, usage.ru_maxrss << 10) / 2**30
        used = Demand(math.ceil(seconds), math.ceil(cores * 10) / 10, math.ceil(gibibytes * 10) / 10)
        return Outcome(self.job, self.process.returncode, self.log.read_text(errors="replace"), used)

    def kill(self) -> None:
        for process in self.family():
            with contextlib.suppress(psutil.Error):
                process.kill()


def fits(demand: Demand, beside: list[Demand], cores: float, gibibytes: float) -> bool:
    """A job that is larger than the machine runs alone."""
    together = [demand, *beside]
    has_cores = sum(max(it.cores, LEAST_CORES) for it in together) <= cores
    return not beside or (has_cores and sum(it.gibibytes for it in together) <= gibibytes)


def start(job: Job, declared: Demand, logs: Path) -> Running:
    log = logs / (re.sub(r"[^\w.-]+", "_", job.name)[-200:] + ".log")
    with log.open("wb") as output:
        # Linux shares the cores evenly between sessions, so a job of many threads cannot starve the others' nodes.
        process = subprocess.Popen(
            job.command, cwd=job.folder, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
        )
    return Running(job, declared, process, log)


def run(
    jobs: list[Job], demands: dict[str, Demand], cores: float, gibibytes: float, logs: Path
) -> Generator[Outcome, None, None]:
    """Yields the outcome of each job and follower as it ends."""

    def declared(job: Job) -> Demand:
        return demands.get(job.name, UNDECLARED)

    waiting = list(jobs)
    running: list[Running] = []
    try:
        while waiting or running:
            waiting.sort(key=lambda job: (job.followers is None, -declared(job).seconds))
            while waiting and fits(declared(waiting[0]), [it.declared for it in running], cores, gibibytes):
                job = waiting.pop(0)
                running.append(start(job, declared(job), logs))
            # The jobs take turns, since to weigh one reads the whole table of processes.
            running.append(running.pop(0))
            running[-1].weigh()
            time.sleep(POLL_SECONDS)
            for it in list(running):
                if outcome := it.outcome():
                    running.remove(it)
                    if outcome.status == 0 and it.job.followers:
                        waiting += it.job.followers(outcome.output)
                    yield outcome
    finally:
        for it in running:
            it.kill()
