"""Faults of disks that no death of a node announces. `Nemesis` has them as methods."""

import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request

from . import workload
from .load import HANG_SECONDS

OF_PROCESSES = ["replace_by_readiness", "slow_disk"]
OF_DISKS = ["fill_all_disks", "read_only_start", "dead_disk"]


class BadDisks:
    def fill_all_disks(self):
        """Another program takes every free block. Reads, backups and deletions go on, before and after a restart."""
        unwanted = [self.upload(workload.csv(50, self.rng.random())) for _ in range(2)]
        with self.fault("all_full", self.living):
            self.keep_full(10)
            self.demand_service(unwanted[0])
            self.interrupt(self.living)
            self.keep_full(0)
            self.revive(set(self.living))
            self.keep_full(5)
            self.demand_service(unwanted[1])
            for node in self.living:
                self.lab.disks[node].free()
        self.look_for_crashes()
        self.await_return(self.living)

    def read_only_start(self):
        """Every node starts while its file system cannot be written, as it may early in a boot."""
        with self.fault("blackout", self.living, note="read-only start"):
            self.stop(self.living)
            self.remount("ro")
            self.revive(set(self.living))
            time.sleep(self.rng.uniform(1, 6))
            self.remount("rw")
        self.look_for_crashes()
        self.await_return(self.living)

    def dead_disk(self):
        """A disk dies under its node, which runs on. Then as many other nodes are destroyed as the status allows."""
        node, *others = self.victims()
        with self.fault("dead_disk", [node]):
            self.lab.disks[node].cut_power()
            time.sleep(self.rng.uniform(15, 25))
            if allowed := self.lab.status().get("can_lose", {}).get("nodes", 0):
                self.replace_machines(others[:allowed], 10)
            self.lab.kill(node)
            self.lab.disks[node].restore_power()
            self.lab.disks[node].wipe()
            self.lab.start(node)
        self.await_return([node])

    def slow_disk(self):
        """One disk takes seconds for a sync. The leader dies meanwhile, so a quorum may need that disk."""
        if not self.lab.slow_syncs:
            print("SKIPPED: slow_disk, without gcc", flush=True)
            return
        node, milliseconds = self.victims()[0], self.rng.choice([600, 1200, 3000])
        with self.fault("slow", [node], note=f"syncs of {milliseconds} ms"):
            self.lab.sync_lag(node).write_text(str(milliseconds))
            time.sleep(45)
            if leader := [it for it in self.lab.voters()[:1] if it != node]:
                self.bounce("kill", leader, lambda: self.await_leader(node))
            self.lab.sync_lag(node).unlink()

    def await_leader(self, slow):
        deadline = time.monotonic() + 2 * HANG_SECONDS
        while not self.lab.voters():
            if time.monotonic() > deadline:
                return self.complain(slow, "no leader takes office beside this node's slow disk")
            time.sleep(0.5)

    def replace_by_readiness(self):
        """Each node in turn gets an empty disk, as soon as the last is ready."""
        for node in self.victims():
            with self.fault("wipe", [node], note="by readiness"):
                self.interrupt([node])
                self.lab.disks[node].wipe()
                self.lab.start(node)
            self.await_return([node])

    def interrupt(self, nodes):
        for node in nodes:
            self.lab.processes[node].send_signal(signal.SIGINT)
        for node in nodes:
            self.lab.processes.pop(node).wait(timeout=60)

    def remount(self, mode):
        for node in self.living:
            subprocess.run(["mount", "-o", f"remount,{mode}", self.lab.disks[node].root], check=True)

    def keep_full(self, seconds):
        end = time.monotonic() + seconds
        while True:
            for node in self.living:
                self.lab.disks[node].fill()
            if time.monotonic() > end:
                return
            time.sleep(0.2)

    def upload(self, csv):
        url, bearer = self.lab.urls[self.living[0]], {"Authorization": f"Bearer {self.lab.token}"}
        with urllib.request.urlopen(urllib.request.Request(f"{url}/v1/datasets", csv, bearer)) as answer:
            return json.load(answer)["id"]

    def demand_service(self, dataset):
        node, backup = self.rng.choice(self.living), self.lab.folder / "backup"

        def call(method, path):
            status, text = self.lab.call(node, method, path, HANG_SECONDS)
            return status == 200, text

        def back_up():
            command = [self.lab.binary, "backup", backup, "--server", self.lab.urls[node]]
            done = subprocess.run(command, env=os.environ | self.lab.keys, capture_output=True, text=True)
            shutil.rmtree(backup, ignore_errors=True)
            return done.returncode == 0, done.stderr

        services = {
            "a read": lambda: call("GET", f"/v1/datasets/{dataset}/content"),
            "a backup": back_up,
            "a deletion": lambda: call("DELETE", f"/v1/datasets/{dataset}"),
        }
        for what, attempt in services.items():
            deadline = time.monotonic() + HANG_SECONDS
            while not (outcome := attempt())[0] and time.monotonic() < deadline:
                time.sleep(0.5)
            if not outcome[0]:
                self.complain(node, f"on full disks {what} is refused: {outcome[1]}")
