"""Times the way from a file to a gang that has its sites: the upload, opening a fit, and preparing an evaluation.

    python bench/startup.py --binary target/release/cholla --sites 800000 --nodes 8

It prints seconds, and the core-seconds of all the nodes together. The evaluation is cancelled once it has begun, unless
`--answer` is given. `--data` takes a file in place of a simulation, such as one from tests/millions.py.
"""

import argparse
import json
import os
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

POINT = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.05}
PART = 8 << 20


def core_seconds(pids: list[int]) -> float:
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", default=os.environ.get("CHOLLA_BIN", "target/release/cholla"))
    parser.add_argument("--case", default="medium")
    parser.add_argument("--data", type=Path)
    parser.add_argument("--point", type=json.loads, default=POINT)
    parser.add_argument("--fields", type=json.loads, default={"mean": {}})
    parser.add_argument("--answer", action="store_true")
    parser.add_argument("--memory", default="16GiB")
    for name, default in ("sites", 800_000), ("nodes", 8), ("threads", 1), ("seed", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    os.environ["CHOLLA_BIN"] = options.binary
    sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
    from cluster import Cluster, cholla, members, metric

    with tempfile.TemporaryDirectory() as folder:
        data = options.data or Path(folder, "data.csv")
        simulate = [f"--case={options.case}", f"--sites={options.sites}", f"--seed={options.seed}", f"--output={data}"]
        if not options.data:
            cholla("simulate", *simulate).check_returncode()
        flags = [f"--memory={options.memory}", "--", "--failure-timeout=60"]
        with Cluster(options.nodes, Path(folder, "cluster"), options.threads, flags) as cluster:
            pids, figures = [node["pid"] for node in cluster.nodes], {}

            def timed(name: str, work: Callable[[], Any]) -> Any:
                began, spent = time.monotonic(), core_seconds(pids)
                outcome = work()
                figures[name] = [round(time.monotonic() - began, 2), round(core_seconds(pids) - spent, 2)]
                print(name, figures[name], file=sys.stderr)
                return outcome

            def upload() -> Any:
                with data.open("rb") as file:
                    header, edges = file.readline(), [file.tell()]
                    while file.read(PART):
                        edges.append(file.tell() + len(file.readline()))
                    path = "/v1/uploads/" + cluster.request("POST", "/v1/uploads", {"parts": len(edges) - 1})["id"]

                    def send(nth: int) -> None:
                        part = header + os.pread(file.fileno(), edges[nth] - edges[nth - 1], edges[nth - 1])
                        cluster.request("POST", f"{path}/parts/{nth}", part, node=nth % options.nodes)

                    with ThreadPoolExecutor(4) as pool:
                        list(pool.map(send, range(1, len(edges))))
                return cluster.request("POST", f"{path}/finish?missing=none")["id"]

            def prepare() -> None:
                seq = cluster.submit(fit, options.point, nodes=options.nodes, **options.fields)
                path = f"/v1/fits/{fit}/evaluations/{seq}"
                while not (shown := cluster.request("GET", path)).get("progress") and shown["state"] != "saved":
                    assert shown["state"] != "failed", shown
                    time.sleep(0.01)

            dataset = timed("upload", upload)
            fit = cluster.new_fit(dataset)
            timed("prepare", prepare)
            if options.answer:
                answer = timed("evaluate", lambda: cluster.result(fit, 0))
                figures["loglik"] = [answer["loglik"], answer["report"]["attempts"]]
                figures["task_seconds"] = [round(answer["report"]["core_seconds"]["tasks"], 1)]
            cluster.request("POST", f"/v1/fits/{fit}/cancel")
            held = sorted(metric(cluster, "peak_sites", node) for node in range(options.nodes))
            figures["sites_held"] = [held[len(held) // 2], held[-1]]
            figures["most_mib"] = [max(member["peak_rss_bytes"] for member in members(cluster).values()) >> 20]
            fit = timed("open_fit", lambda: cluster.new_fit(dataset, options.nodes // 2, optimize={}))
            cluster.request("POST", f"/v1/fits/{fit}/cancel")
            logs = "".join(log.read_text() for log in cluster.directory.glob("node-*.log"))
            ordering = next((line for line in logs.splitlines() if "ordered a dataset" in line), "seconds=nan")
            figures["order"] = [round(float(ordering.split("seconds=")[1].split()[0]), 2)]
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
