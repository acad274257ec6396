#!/usr/bin/env python3
"""Times mixed precision against all double where it has least to gain.

The promise is relative, so a log-likelihood near zero leaves almost no room for error.
Rescaling the values, with the variance and the nugget, moves the log-likelihood there.
"""

import argparse
import math
import time

import harness
import single


def rescale(csv, factor):
    """The values are the last column."""
    header, *rows = csv.decode().splitlines()
    cells = (row.rsplit(",", 1) for row in rows)
    rows = [f"{site},{float(value) * factor!r}" for site, value in cells]
    return "\n".join([header, *rows]).encode()


def evaluate(client, csv, parameters, precision):
    fit = client.open_fit(client.upload(csv))
    began = time.monotonic()
    evaluation = client.evaluate(fit, parameters, precision=precision)
    return {"seconds": time.monotonic() - began, "evaluation": evaluation}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    harness.add_cluster_arguments(parser)
    parser.add_argument("--sites", type=int, default=20_000)
    parser.add_argument("--loglik", type=float, default=0.025, help="where to move it")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    truth, runs = harness.CASES["medium"], []
    with harness.cluster_from(options) as cluster:
        client = cluster.client()
        for repeat in range(options.repeats):
            csv = harness.simulate(options.binary, "medium", options.sites, options.seed + repeat)
            loglik = evaluate(client, csv, truth, "mixed")["evaluation"]["loglik"]
            factor = math.exp((loglik - options.loglik) / options.sites)
            parameters = truth | {name: truth[name] * factor**2 for name in ("variance", "nugget")}
            for precision in ("mixed", "double"):
                run = evaluate(client, rescale(csv, factor), parameters, precision)
                runs.append({"precision": precision, **run})
                if run["evaluation"]["state"] == "saved":
                    print(f"{precision}: {single.describe(run)}")
                else:
                    print(f"{precision}: {run['seconds']:.3f} s, {run['evaluation']['error']['code']}")
    harness.write_json(options.json, {"sites": options.sites, "loglik": options.loglik, "runs": runs})


if __name__ == "__main__":
    main()
