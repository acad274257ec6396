"""Runs the attacks beside a small analyst, and holds the nodes to their limits."""

import contextlib
import random
import resource
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, members, wait_until
from samples import POINT, sites

from . import inputs
from .attacks import ATTACKS, Attacker
from .inputs import MIB
from .limits import bytes_of_datasets, kibibytes, memory_limit

THREADS = 6
QUOTA = 160 * MIB
# The small analyst's datasets, and the timeline that a node keeps.
BESIDE_THE_QUOTA = 4 * MIB
# A deleted file leaves the quota at once, and the disks when their nodes have heard and have closed its downloads.
ERASING_SECONDS = 10
# Enough for the ledger to begin forgetting them during the siege.
DELETIONS = 1200
# What takes a moment on a calm cluster is given this long.
PATIENCE = 60


def routes(cluster):
    paths = cluster.request("GET", "/v1/openapi.json")["paths"]
    return {f"{method.upper()} {path}" for path, operations in paths.items() for method in operations}


def lay_in_stock(call, memory):
    """Datasets that only just fit on a node of this `memory`, others that are far too large, a long history of deletions, and a fit with a long history."""
    files = {
        "plain": lambda: inputs.plain(30, 0),
        "small": lambda: inputs.table(300, inputs.COVARIATES),
        "many means": lambda: inputs.table(1500, inputs.COVARIATES),
        "medium": lambda: sites(5000),
        "field": lambda: sites(30_000),
        "rows": lambda: inputs.many_rows(memory // 1500),
        "most rows": lambda: inputs.many_rows(25_000_000),
        "covariates": lambda: inputs.many_rows(memory // 8000, 100),
        "most covariates": lambda: inputs.many_rows(memory // 500, 100),
        "text": lambda: inputs.most_text(0.5),
        "padded": lambda: inputs.padded(inputs.table(int(memory**0.5 / 4), ["c0", "c1"]).replace(b"-", b""), 4),
        "layer": lambda: inputs.layer(memory // 60_000),
        "wide layer": lambda: inputs.layer(memory // 25_000),
        "labels": lambda: inputs.long_labels(memory // 4000),
    }
    files |= {str(n): lambda n=n: sites(n) for n in (int(memory / 6000 / 1.3**step) for step in range(12))}
    datasets = {"plain": call("POST", "/v1/datasets", files.pop("plain")())["id"]}
    with ThreadPoolExecutor(THREADS) as pool:
        upload = lambda nth, file: call("POST", "/v1/datasets", file(), nth % 3)["id"]
        datasets |= zip(files, pool.map(upload, range(len(files)), files.values()))
        come_and_go = lambda nth: call("DELETE", f"/v1/datasets/{upload(nth, lambda: inputs.tiny(nth))}")
        list(pool.map(come_and_go, range(DELETIONS)))
    fit = call("POST", "/v1/fits", {"dataset": call("POST", "/v1/datasets", sites(20))["id"]})
    datasets["tiny"], path = fit["dataset"], f"/v1/fits/{fit['id']}/evaluations"
    call("POST", path, {"parameters": POINT, "trace": True, "tile": 1})
    for _ in range(150):
        seq = call("POST", path, inputs.listed_sites(0, 3))["seq"]
    assert call("GET", f"{path}/{seq}?wait={PATIENCE}")["state"] == "saved"
    return {"datasets": datasets, "history": fit["id"]}


def do_small_work(call, is_over):
    """Returns how long each upload and evaluation took. None may be refused."""
    times = []
    while not is_over.wait(0.2):
        started, node = time.monotonic(), len(times) % 3
        dataset = call("POST", "/v1/datasets", sites(500, len(times)), node)["id"]
        fit = call("POST", "/v1/fits", {"dataset": dataset}, node)["id"]
        call("POST", f"/v1/fits/{fit}/evaluations", {"parameters": POINT}, node)
        evaluation = call("GET", f"/v1/fits/{fit}/evaluations/0?wait={PATIENCE - 5}", None, node)
        assert evaluation["state"] == "saved", evaluation
        times.append(time.monotonic() - started)
        call("DELETE", f"/v1/fits/{fit}", None, node)
        call("DELETE", f"/v1/datasets/{dataset}", None, node)
    return times


def watch_disks(cluster, is_over):
    """Returns the most that any disk has had."""
    most, within = 0, [time.monotonic()] * 3
    while not is_over.wait(0.1):
        for node, description in enumerate(cluster.nodes):
            used = bytes_of_datasets(description)
            most, within[node] = max(most, used), time.monotonic() if used <= QUOTA + BESIDE_THE_QUOTA else within[node]
            assert time.monotonic() - within[node] < ERASING_SECONDS, f"node {node} keeps {used // MIB} MiB"
    return most


def attack(attacker, attacks, until):
    """Makes each of these attacks once, and then any others until the time is up."""
    everything = [attack for attacks in ATTACKS.values() for attack in attacks]
    try:
        for chosen in attacks:
            chosen(attacker)
        while time.monotonic() < until:
            attacker.draw.choice(everything)(attacker)
    finally:
        for connection in attacker.unread:
            connection.close()


def gauge(cluster, name, node):
    page = cluster.request("GET", "/metrics", node=node)
    return next(float(line.split()[1]) for line in page.splitlines() if line.startswith(f"cholla_{name} "))


def give_everything_back(cluster, call):
    """Once the attacker has cancelled and deleted all, nothing may be left on the disks or in the accounts."""

    def delete_what_is_listed():
        fits, datasets = call("GET", "/v1/fits")["fits"], call("GET", "/v1/datasets")["datasets"]
        for fit in fits:
            call("POST", f"/v1/fits/{fit['id']}/cancel")
            call("DELETE", f"/v1/fits/{fit['id']}")
        for dataset in datasets:
            call("DELETE", f"/v1/datasets/{dataset['id']}")
        return not any(call("GET", "/v1/quotas")["accounts"][0]["used"].values())

    wait_until(delete_what_is_listed, "the quota to be free", PATIENCE)
    wait_until(lambda: all(bytes_of_datasets(node) < BESIDE_THE_QUOTA for node in cluster.nodes), "the disks to empty", ERASING_SECONDS)
    held = lambda: sum(gauge(cluster, name, node) for name in ("reserved_bytes", "request_bytes") for node in range(3))
    wait_until(lambda: held() == 0, "the reservations to be given back", PATIENCE)


def check_peaks(cluster, ids, memory):
    assert {member["id"] for member in members(cluster).values()} == ids, "a node was killed, or counted as lost"
    peaks = [1024 * kibibytes(node["pid"], "VmHWM") for node in cluster.nodes]
    assert max(peaks) <= memory, f"resident: {[peak // MIB for peak in peaks]} MiB"
    return [peak // MIB for peak in peaks]


def restart(cluster, limits, memory):
    """Kills all nodes, and starts them under their limits on whatever the siege has left. Returns their new ids."""
    earlier = {member["id"] for member in members(cluster).values()}
    for node in range(3):
        cluster.kill(node)
    wait_until(lambda: not any(Path(f"/proc/{node['pid']}").exists() for node in cluster.nodes), "the nodes to end")
    for node in range(3):
        cluster.start(node)
        limits.enter_context(memory_limit(cluster.nodes[node]["pid"], memory))
    for node in range(3):
        cluster.await_ready(node)
    return wait_until(lambda: len(ids := {member["id"] for member in members(cluster).values()} - earlier) == 3 and ids, "the nodes")


def besiege(folder, seed, seconds, memory, threads):
    """Returns what was measured. Fails an assertion if a node has broken a promise."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(3, folder, threads, flags=["--memory", memory]) as cluster, contextlib.ExitStack() as limits:
        known = routes(cluster)
        assert known <= set(ATTACKS), f"tests/siege/attacks.py has no attack on {known - set(ATTACKS)}"
        is_enforced = all([limits.enter_context(memory_limit(node["pid"], memory)) for node in cluster.nodes])
        ids = {member["id"] for member in members(cluster).values()}
        tokens = [cluster.request("POST", "/v1/tokens", {"name": name})["token"] for name in ("mallory", "ann")]
        caller = lambda token: lambda *request: cluster.request(*request, token=token, timeout=PATIENCE)
        mallory, ann = map(caller, tokens)
        cluster.request("POST", "/v1/quotas", {"name": "mallory", "storage": QUOTA})
        stock = lay_in_stock(mallory, memory)

        order = list(dict.fromkeys(attack for attacks in ATTACKS.values() for attack in attacks))
        random.Random(seed).shuffle(order)
        is_over, until = threading.Event(), time.monotonic() + seconds
        with ThreadPoolExecutor(THREADS + 2) as pool:
            small_work, disks = pool.submit(do_small_work, ann, is_over), pool.submit(watch_disks, cluster, is_over)
            attackers = [Attacker(cluster, tokens[0], stock, random.Random(f"{seed} {nth}")) for nth in range(THREADS)]
            try:
                list(pool.map(lambda nth: attack(attackers[nth], order[nth::THREADS], until), range(THREADS)))
            finally:
                is_over.set()
        peaks = check_peaks(cluster, ids, memory)
        times, most_on_a_disk = sorted(small_work.result()), disks.result()

        ids, is_over = restart(cluster, limits, memory), threading.Event()
        threading.Timer(3, is_over.set).start()
        do_small_work(ann, is_over)
        give_everything_back(cluster, mallory)
        peaks_after_restart = check_peaks(cluster, ids, memory)
        return {
            "kernel enforces the limit": is_enforced,
            "peak resident MiB": peaks,
            "and after a restart": peaks_after_restart,
            "most MiB on a disk": most_on_a_disk // MIB,
            "small evaluations": len(times),
            "their median and longest seconds": [round(times[len(times) // 2], 2), round(times[-1], 2)],
        }
