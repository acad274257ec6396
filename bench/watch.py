#!/usr/bin/env python3
"""Waits until a running cluster has so many nodes, and prints which of them lead, vote and work."""

import argparse
import collections
import contextlib
import sys
import threading
import time

import harness

SECONDS_BETWEEN = 2


@contextlib.contextmanager
def watching(cluster):
    """Yields a list that gains an entry whenever the leader, the nodes or the load change, and prints each to standard error."""
    events, stop, began = [], threading.Event(), time.monotonic()

    def watch():
        client, known, last = cluster.client(), set(), None
        while not stop.is_set():
            status = client.call("GET", "/v1/status?usage=false")
            known |= (alive := {node["url"] for node in status["nodes"]})
            if (now := look(status) | {"lost": sorted(known - alive)}) != last:
                events.append({"seconds": round(time.monotonic() - began, 1), "unix_time": round(time.time(), 1), **now})
                print(", ".join(f"{name} {value}" for name, value in events[-1].items()), file=sys.stderr, flush=True)
            last = now
            stop.wait(SECONDS_BETWEEN)

    threading.Thread(target=watch, daemon=True).start()
    try:
        yield events
    finally:
        stop.set()


def look(status):
    roles = collections.defaultdict(list)
    for node in status["nodes"]:
        roles[node["role"]].append(node["url"])
    busy = sum(node["runs"] > 0 for node in status["nodes"])
    return {"leader": next(iter(roles["leader"]), None), "nodes": len(status["nodes"]), "in_gangs": busy, "running": status["running"], "queued": status["queued"]}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_arguments(parser)
    with harness.cluster_from(parser.parse_args()) as cluster:
        status = cluster.client().call("GET", "/v1/status?usage=false")
    print(", ".join(f"{name} {value}" for name, value in look(status).items()))
    print("voters", *(node["url"] for node in status["nodes"] if node["role"] != "other"))


if __name__ == "__main__":
    main()
