#!/usr/bin/env python3
"""Times ScaLAPACK's pdpotrf over block sizes, grids and transports, and the dense limit.

Installs Debian's ScaLAPACK and OpenBLAS if they are missing.
"""

import argparse
import itertools
import json
import os
import subprocess
import tempfile
from pathlib import Path

PACKAGES = ["libscalapack-openmpi-dev", "libopenblas-dev", "libopenmpi-dev", "gcc"]
TRANSPORTS = {"shared": "self,vader", "tcp": "self,tcp"}


def install():
    if subprocess.run(["dpkg", "-s", *PACKAGES], capture_output=True).returncode == 0:
        return
    apt = ["apt-get"] if os.geteuid() == 0 else ["sudo", "apt-get"]
    subprocess.run([*apt, "update"], check=True)
    subprocess.run([*apt, "install", "-y", *PACKAGES], check=True)


def build(folder):
    program, source = Path(folder, "pdpotrf"), Path(__file__).with_name("pdpotrf.c")
    libraries = ["-lscalapack-openmpi", "-lopenblas", "-lm"]
    subprocess.run(["mpicc", "-O2", "-Wall", source, "-o", program, *libraries], check=True)
    return program


def environment():
    """OpenBLAS falls back to SSE3 kernels on a CPU newer than itself, so name the kernels."""
    flags = Path("/proc/cpuinfo").read_text().split()
    named = {"OPENBLAS_CORETYPE": "Haswell"} if "avx2" in flags else {}
    if "avx512vl" in flags:
        named = {"OPENBLAS_CORETYPE": "SkylakeX"}
    return {**named, **os.environ, "OPENBLAS_NUM_THREADS": "1"}


def launch(program, ranks, transport, *arguments):
    command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    command += ["-np", str(ranks), "--mca", "pml", "ob1", "--mca", "btl", TRANSPORTS[transport]]
    command += ["--mca", "btl_tcp_if_include", "lo", program, *map(str, arguments)]
    return float(subprocess.check_output(command, env=environment()).split()[-1])


def numbers(text):
    return [int(part) for part in text.split(",")]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=51_200)
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--blocks", type=numbers, default=[192, 384, 512])
    parser.add_argument("--grid-rows", type=numbers, help="default: the two squarest grids")
    parser.add_argument("--transports", default="shared", help="shared, tcp or shared,tcp")
    parser.add_argument("--limit-only", action="store_true", help="only measure the product rate")
    parser.add_argument("--json", metavar="FILE")
    options = parser.parse_args()
    ranks = options.ranks
    divisors = [rows for rows in range(ranks, 0, -1) if ranks % rows == 0]
    grids = options.grid_rows or sorted(divisors, key=lambda rows: rows + ranks // rows)[:2]
    if not set(grids) <= set(divisors):
        parser.error("--grid-rows must divide --ranks")
    settings = itertools.product(options.transports.split(","), grids, options.blocks)

    install()
    runs = []
    with tempfile.TemporaryDirectory() as folder:
        program = build(folder)
        gflops = launch(program, ranks, "shared")
        limit = options.sites**3 / 3 / (gflops * 1e9)
        print(f"dgemm on {ranks} cores: {gflops:.0f} Gflop/s, so the dense limit is {limit:.2f} s")
        for transport, rows, block in [] if options.limit_only else settings:
            seconds = launch(program, ranks, transport, options.sites, block, rows)
            setting = f"{transport}, grid {rows} x {ranks // rows}, block {block}"
            runs.append({"setting": setting, "seconds": seconds})
            print(f"{setting}: {seconds:.2f} s, {limit / seconds:.2f} of the limit", flush=True)
    if runs:
        best = min(runs, key=lambda run: run["seconds"])
        print(f"best: {best['setting']}: {best['seconds']:.2f} s")
    if options.json:
        figures = {"sites": options.sites, "ranks": ranks, "gflops": gflops, "runs": runs}
        Path(options.json).write_text(json.dumps(figures, indent=2) + "\n")


if __name__ == "__main__":
    main()
