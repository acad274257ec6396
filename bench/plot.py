#!/usr/bin/env python3
"""Draws docs/speed.png from the runs in results/one-machine.md."""

from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

GFLOPS = 709
RUNS = [
    ("all double", 51_200, [78.1, 82.9, 86.5, 93.7]),
    ("medium by the whole factor", 51_200, [5.28, 5.09, 5.04]),
    ("strong", 51_200, [3.70, 3.55, 3.95]),
    ("cities", 51_200, [2.17, 2.09, 2.05]),
    ("medium", 51_200, [1.99, 2.01, 1.92]),
    ("medium", 153_600, [11.18, 11.96, 10.37]),
]

figure, axes = plt.subplots(figsize=(9, 3.4), layout="constrained")
for case, sites, seconds in RUNS:
    speed = sites**3 / 3 / (GFLOPS * 1e9) / median(seconds)
    bar = axes.barh(f"{case}, {sites:,} sites", speed, color="#3b7a57")
    axes.bar_label(bar, [f"{speed:.1f}× ({median(seconds):.1f} s)"], padding=8)
axes.axvline(1, color="black", linestyle="--", linewidth=1)
axes.set(xlim=(0, 195), xlabel="speed over the dense limit (dashed), which no all-double Cholesky can pass")
axes.set_title("One checked evaluation on 16 one-thread nodes (AMD EPYC, AVX2)")
axes.spines[["top", "right"]].set_visible(False)
figure.savefig(Path(__file__).resolve().parent.parent / "docs/speed.png", dpi=130)
