"""What a satellite's days cost: one log-likelihood in space and time, beside its plan and the same rows in space alone.

    bench/days.py --binary target/release/cholla [--rows 200000] [--co2 co2_airs.csv.gz] days:0.53 moments:0.53 ...

A case is the kind of times and the `time_range`. Its rows are drawn from the model, five to a square range on each
day. Each case runs twice, the second time mirrored, which gives it another order and factor. The two answers
must agree.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# Those that were fitted to fifteen days of CO2.
IN_SPACE = ["--variance", "4.9", "--smoothness", "0.9", "--nugget", "5.75"]


def run(*command: object) -> tuple[str, float]:
    """What it printed, and the processor seconds that it and its nodes took."""
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as child:
        assert child.stdout
        printed = child.stdout.read().decode()
        usage = os.wait4(child.pid, 0)[2]
    return printed, usage.ru_utime + usage.ru_stime


def draw(options: argparse.Namespace, kind: str, model: list[str], path: Path) -> None:
    """Writes the rows of one case, and beside them their mirror image."""
    rng, side = random.Random(options.seed), 3000 * (options.rows / options.days * 15 / 200_000) ** 0.5
    time = rng.randrange if kind == "days" else lambda days: rng.uniform(0, days)
    sites = [f"{rng.uniform(0, side)},{rng.uniform(0, side)},{time(options.days)}" for _ in range(options.rows)]
    path.write_text("x,y,time,value\n" + "".join(f"{site},0\n" for site in sites))
    drawn = run(options.binary, "simulate", "--like", path, *model, "--seed", options.seed)[0].splitlines()
    column = drawn[0].split(",").index("draw1")
    rows = [f"{site},{line.split(',')[column]}\n" for site, line in zip(sites, drawn[1:], strict=True)]
    path.write_text("x,y,time,value\n" + "".join(rows))
    path.with_stem("mirrored").write_text("x,y,time,value\n" + "".join("-" + row for row in rows))


def measure(options: argparse.Namespace, case: str) -> str:
    """One line of the table."""
    kind, time_range = case.split(":")
    in_time = ["--covariance", "spacetime", "--with", f"time_range={time_range}"]
    with tempfile.TemporaryDirectory() as folder:
        if kind == "co2":
            paths, model = [options.co2], [*IN_SPACE, "--range", "325", "--noise-sd", "value_sd"]
            in_time += ["--time", "day"]
        else:
            paths, model = [Path(folder, "rows.csv"), Path(folder, "mirrored.csv")], [*IN_SPACE, "--range", "60"]
            draw(options, kind, model + in_time, paths[0])
        how = ["--nodes", "1", "--memory", options.memory, "--json"]
        plan = json.loads(run(options.binary, "plan", paths[0], *model, *in_time, *how)[0])
        how += ["--threads", str(options.threads)] + ["--intercept"] * (kind == "co2")
        _, alone = run(options.binary, "loglik", paths[0], *model, *how)
        runs = [run(options.binary, "loglik", path, *model, *in_time, *how) for path in paths]
    answers: list[dict[str, Any]] = [json.loads(printed) for printed, _ in runs]
    if errors := [answer["error"] for answer in answers if "error" in answer]:
        return f"{case:13} {errors[0]}"
    first, last = answers[0], answers[-1]
    assert abs(first["loglik"] / last["loglik"] - 1) <= first["error_bound"] + last["error_bound"]
    return (
        f"{case:13} {' '.join(f'{seconds:4.0f}' for _, seconds in runs):9} core-s, plan {plan['seconds']:4.0f},"
        f" space {alone:3.0f}; attempts {[answer['report']['attempts'] for answer in answers]},"
        f" bound {first['error_bound']:.1e}, {first['report']['peak_rss_bytes'] >> 20} MiB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", help="days:RANGE, moments:RANGE or co2:RANGE")
    parser.add_argument("--binary", required=True)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--days", type=int, default=15)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--co2", type=Path, help="a file with lon, lat, value, day and value_sd")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--memory", default="6GiB")
    parser.add_argument("--jobs", type=int, default=1, help="cases that run side by side")
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as pool:
        for line in pool.map(lambda case: measure(options, case), options.cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
