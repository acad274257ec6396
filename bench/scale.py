#!/usr/bin/env python3
"""Times single evaluations on gangs of given sizes, and prints a line of CSV for each.

A run is CASE:SITES:GANG, or CASE:SITES:GANG:HOW, where HOW is `double`, `cholesky`, or a coarse tile size for the
multiscale method. CASE may change parameters, as in `medium+smoothness=1.5`. GANG may be `auto`.
Every run of one case and size has the same data, so that they can be compared.
"""

import argparse
import csv
import functools
import sys
import time

import harness

FROM_REPORT = "method tile nodes attempts nodes_lost idle_fraction task_seconds peak_receive_bytes peak_rss_bytes".split()
COLUMNS = ["case", "sites", "gang", "how", "repeat", "outcome", "seconds", *FROM_REPORT, "bytes_moved", "loglik", "error_bound"]


def request_for(gang, how):
    request = {} if gang == "auto" else {"nodes": int(gang)}
    if how.isdigit():
        return request | {"method": "multiscale", "tile": int(how)}
    return request | {"": {}, "double": {"precision": "double"}, "cholesky": {"method": "cholesky"}}[how]


def model_of(case):
    name, *changes = case.split("+")
    changes = (change.split("=") for change in changes)
    return name, harness.CASES[name] | {parameter: float(value) for parameter, value in changes}


def measure(client, fit, parameters, sites, request):
    began = time.monotonic()
    evaluation = client.evaluate(fit, parameters, **request)
    row = {"seconds": round(time.monotonic() - began, 2), "outcome": evaluation["state"]}
    if evaluation["state"] != "saved":
        return row | {"outcome": evaluation["error"]["code"]}
    if wrong := harness.flaws(evaluation, parameters, sites):
        sys.exit(f"WRONG: {'; '.join(wrong)}")
    report = evaluation["report"]
    row |= {name: round(report[name], 3) if isinstance(report[name], float) else report[name] for name in FROM_REPORT}
    moved = sum(report["bytes_moved"].values())
    return row | {"bytes_moved": moved, "loglik": evaluation["loglik"], "error_bound": f"{evaluation['error_bound']:.1e}"}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    harness.add_cluster_arguments(parser)
    parser.add_argument("runs", nargs="+", metavar="RUN")
    parser.add_argument("--repeats", type=int, default=2, help="the first spreads the data and orders the sites")
    options = parser.parse_args()
    table = csv.DictWriter(sys.stdout, COLUMNS, lineterminator="\n")
    table.writeheader()
    with harness.cluster_from(options) as cluster:
        client = cluster.client()

        @functools.cache
        def fit_of(case, sites):
            name, parameters = model_of(case)
            data = harness.simulate(options.binary, name, sites, options.seed, parameters.items())
            return client.open_fit(client.upload(data))

        for run in options.runs:
            case, sites, gang, how = (run + ":").split(":")[:4]
            for repeat in range(options.repeats):
                row = measure(client, fit_of(case, int(sites)), model_of(case)[1], int(sites), request_for(gang, how))
                table.writerow(row | {"case": case, "sites": sites, "gang": gang, "how": how, "repeat": repeat})
                sys.stdout.flush()


if __name__ == "__main__":
    main()
