"""Times the way from a file to a gang that has its sites: the upload, opening a fit, and preparing an evaluation.

    python bench/startup.py --binary target/release/cholla --sites 800000 --nodes 8

It prints seconds, and the core-seconds of all the nodes together. The evaluation is cancelled once it has begun.
"""

import argparse
import json
import os
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

POINT = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.05}


def core_seconds(pids: list[int]) -> float:
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", default=os.environ.get("CHOLLA_BIN", "target/release/cholla"))
    parser.add_argument("--case", default="medium")
    for name, default in ("sites", 800_000), ("nodes", 8), ("threads", 1), ("seed", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    os.environ["CHOLLA_BIN"] = options.binary
    sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
    from cluster import Cluster, cholla

    with tempfile.TemporaryDirectory() as folder:
        data = Path(folder, "data.csv")
        simulate = [f"--case={options.case}", f"--sites={options.sites}", f"--seed={options.seed}", f"--output={data}"]
        cholla("simulate", *simulate).check_returncode()
        flags = ["--memory=16GiB", "--", "--failure-timeout=60"]
        with Cluster(options.nodes, Path(folder, "cluster"), options.threads, flags) as cluster:
            pids, figures = [node["pid"] for node in cluster.nodes], {}

            def timed(name: str, work: Callable[[], Any]) -> Any:
                began, spent = time.monotonic(), core_seconds(pids)
                outcome = work()
                figures[name] = [round(time.monotonic() - began, 2), round(core_seconds(pids) - spent, 2)]
                return outcome

            def prepare() -> None:
                fit = cluster.new_fit(dataset)
                path = f"/v1/fits/{fit}/evaluations/{cluster.submit(fit, POINT, mean={}, nodes=options.nodes)}"
                while not (shown := cluster.request("GET", path)).get("progress") and shown["state"] != "saved":
                    assert shown["state"] != "failed", shown
                    time.sleep(0.01)
                cluster.request("POST", f"/v1/fits/{fit}/cancel")

            dataset = timed("upload", lambda: cluster.upload(data.read_bytes()))
            timed("prepare", prepare)
            fit = timed("open_fit", lambda: cluster.new_fit(dataset, options.nodes // 2, optimize={}))
            cluster.request("POST", f"/v1/fits/{fit}/cancel")
            logs = "".join(log.read_text() for log in cluster.directory.glob("node-*.log"))
            ordering = next((line for line in logs.splitlines() if "ordered a dataset" in line), "seconds=nan")
            figures["order"] = [round(float(ordering.split("seconds=")[1].split()[0]), 2)]
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
