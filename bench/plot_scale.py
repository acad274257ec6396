#!/usr/bin/env python3
"""Draws docs/scale.png from results/separate-machines.csv."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).resolve().parent
GANGS = [16, 64, 256, 1000]

with open(HERE / "results/separate-machines.csv") as file:
    runs = [run for run in csv.DictReader(file) if run["case"] == "medium" and run["gang"] == run["machines"]]

figure, plots = plt.subplots(1, 2, figsize=(9, 3.6), layout="constrained")
for sites, colour in zip(["50000", "100000", "150000"], ["#3b7a57", "#c77c11", "#35618f"]):
    for how, repeat, style, name in [("", "1", "o-", "mixed"), ("double", "0", "s--", "all double")]:
        line = [run for run in runs if (run["sites"], run["how"], run["repeat"]) == (sites, how, repeat)]
        line = [run for run in line if run["nodes"] == run["gang"]]
        line.sort(key=lambda run: int(run["nodes"]))
        for axes, column, unit in zip(plots, ["seconds", "bytes_moved"], [1, 1e9]):
            values = [float(run[column]) / unit for run in line]
            label = f"{int(sites):,} sites, {name}" if line else None
            axes.loglog([int(run["nodes"]) for run in line], values, style, color=colour, label=label)
for axes, name in zip(plots, ["seconds, submission to saved", "gigabytes moved"]):
    axes.set(xlabel="one-core machines in the gang", ylabel=name, xticks=GANGS, xticklabels=GANGS)
    axes.tick_params(axis="x", which="minor", bottom=False, labelbottom=False)
    axes.spines[["top", "right"]].set_visible(False)
figure.legend(*plots[0].get_legend_handles_labels(), loc="outside right center", frameon=False)
figure.savefig(HERE.parent / "docs/scale.png", dpi=120)
