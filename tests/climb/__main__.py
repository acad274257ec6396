"""Climbs on error divided by bound, over small problems with every option. The reference has 90 digits.

    cd tests
    python -m climb --seed 1 --seconds 1800             # one core; run several seeds side by side
    python -m climb --aim mean --set 'rows=[100,200]'   # any gene may be given a value, other choices or other ends
    python -m climb --replay '{"seed": 5, ...}'         # one problem, from a line that it printed

It prints each climb's best problem, and ends with status 1 if any answer was outside its bound.
Some terms of a bound are nearly the error itself. A climb on `loglik` or `variance` stalls on those, just below 1.
"""

import argparse
import itertools
import json
import random
import sys
import tempfile
import time
from collections import Counter

from cluster import Cluster

from .ascent import climb, is_over
from .genes import Pool
from .trial import BOUNDED, UNBOUNDED, tried


def options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--patience", type=int, default=60, help="a climb ends after so many steps without a gain")
    parser.add_argument("--aim", nargs="+", default=BOUNDED, choices=BOUNDED + UNBOUNDED, help="the climbs take turns")
    parser.add_argument("--set", action="append", default=[], metavar="GENE=JSON")
    parser.add_argument("--replay", type=json.loads)
    parser.add_argument("--start", type=json.loads, help="the genes that every climb starts from")
    parser.add_argument("--log", type=argparse.FileType("w", 1), help="a file for every problem and its outcome")
    return parser.parse_args()


def search(cluster, given):
    genes = {name: json.loads(text) for name, text in (setting.split("=", 1) for setting in given.set)}
    genes = {name: value if isinstance(value, list) else [value] * 2 for name, value in genes.items()}
    pool, end, counts = Pool(random.Random(given.seed), **genes), time.monotonic() + given.seconds, Counter()
    for aim in itertools.takewhile(lambda _: time.monotonic() < end, itertools.cycle(given.aim)):
        steps = []
        for genes, seen in climb(cluster, pool, aim, given.patience, given.start):
            steps.append((seen, genes))
            counts.update(tried=1, answered=int("by" in seen), over=int(is_over(seen)))
            if given.log:
                print(json.dumps([aim, seen, genes]), file=given.log)
            if time.monotonic() > end:
                break
        seen, genes = max(steps, key=lambda step: (is_over(step[0]), step[0].get(aim, -1)))
        print(aim, seen.get(aim), seen, json.dumps(genes), flush=True)
    print(dict(counts))
    return counts["over"]


def main():
    given = options()
    with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=1, flags=["--memory", "1GiB"]) as cluster:
        if not given.replay:
            sys.exit(search(cluster, given) > 0)
        for aim in "loglik", "gradient", "mean":
            print(tried(cluster, given.replay, aim))


main()
