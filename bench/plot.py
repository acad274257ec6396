#!/usr/bin/env python3
"""Draws docs/speed.png from the runs in results/one-machine.md."""

from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

GFLOPS = 709
RUNS = [
    ("all double", 51_200, [108.7, 109.2]),
    ("strong", 51_200, [9.61, 9.44, 9.97]),
    ("medium", 51_200, [5.23, 5.39, 5.03]),
    ("cities", 51_200, [3.98, 3.99, 4.30]),
    ("medium", 153_600, [36.5, 39.3, 38.6]),
]

figure, axes = plt.subplots(figsize=(8, 3.2), layout="constrained")
for case, sites, seconds in RUNS:
    speed = sites**3 / 3 / (GFLOPS * 1e9) / median(seconds)
    bar = axes.barh(f"{case}, {sites:,} sites", speed, color="#3b7a57")
    axes.bar_label(bar, [f"{speed:.1f}× ({median(seconds):.1f} s)"], padding=8)
axes.axvline(1, color="black", linestyle="--", linewidth=1)
axes.set(xlim=(0, 54), xlabel="speed over the dense limit (dashed), which no all-double Cholesky can pass")
axes.set_title("One checked evaluation on 16 one-thread nodes (AMD EPYC, AVX2)")
axes.spines[["top", "right"]].set_visible(False)
figure.savefig(Path(__file__).resolve().parent.parent / "docs/speed.png", dpi=130)
