#!/usr/bin/env python3
"""Holds the standard errors of some small drawn fits against those from the whole inverse, and both against the truth.

    bench/fits.py drawn-7-0..99@2000 --json fits.json && bench/coverage.py fits.json

Intervals are Wald's, at 95%, on the logarithm. Profile intervals are counted too, where the fits have them.
"""

import argparse
import collections
import json
import sys
from pathlib import Path

import numpy as np
import workload

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from dense_gradient import NAMES, inverse, score


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fits", type=Path)
    workload.add_arguments(parser)
    options, gaps, covered = parser.parse_args(), [], collections.defaultdict(list)
    for run in json.loads(options.fits.read_text()):
        fit, truth = run["fit"], run["truth"]
        if not (found := fit.get("uncertainty")):
            print(run["case"], "has no standard errors:", *fit.get("warnings", []))
            continue
        case, shown = workload.load(run["case"], fit["n"], options.cache), [NAMES.index(name) for name in found["names"]]
        information = score(case.table[:, :-1], case.geographic, case.table[:, -1], fit["parameters"])[1]
        errors = {"Cholla": np.array(found["standard_errors"]), "dense": np.sqrt(inverse(information[np.ix_(shown, shown)]).diagonal())}
        gaps.extend(abs(errors["Cholla"] / errors["dense"] - 1))
        profiles = {interval["name"]: interval for interval in fit.get("intervals", [])}
        for nth, (name, estimate) in enumerate(zip(found["names"], found["estimates"])):
            if truth[name] > 0:
                for source, its in errors.items():
                    covered[source].append(abs(np.log(estimate / truth[name])) <= 1.96 * its[nth] / estimate)
                if ends := profiles.get(name):
                    covered["profile"].append((ends["lower"] or 0) <= truth[name] <= (ends["upper"] or np.inf))
    gaps = np.array(gaps)
    print(f"{len(gaps)} standard errors: median {np.median(gaps):.1%} off, at most {gaps.max():.1%}, {(gaps > 0.1).sum()} over 10%")
    print("intervals that cover:", ", ".join(f"{source} {sum(hits)} of {len(hits)}" for source, hits in covered.items()))


if __name__ == "__main__":
    main()
