"""Promise 1: within its own bound of the exact value, and so within 1e-8, or an explicit error, and the latter only with cause.

A refusal has cause if merely reordering the sites moves SciPy's all-double answer.

    pytest tests/test_accuracy.py -s --cases 1000 --hostile 1000 --case-seed fresh --data FOLDER
"""

import csv
import gzip
import itertools
import os
import secrets
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import cases
import exact
import numpy as np
import pytest
import reference
from cluster import Cluster, as_flags, printed

TOLERANCE = 1e-8
REFUSAL_GAP = 1e-11
REAL_ROWS = 30_000


@dataclass
class Outcome:
    case: cases.Case
    evaluation: dict
    truth: exact.Solution

    @property
    def saved(self):
        return self.evaluation["state"] == "saved"

    @property
    def method(self):
        return self.evaluation["report"]["method"] if self.saved else None

    @property
    def error(self):
        return self.truth.error(self.evaluation)

    def gap(self):
        """What the order of the sites does to SciPy's answer. Infinite if a pivot failed."""
        given, reordered = reference.two_orderings(*self.case.sites, self.case.values, self.case.parameters)
        return np.nan_to_num(abs(reordered / given - 1), nan=np.inf)

    def fault(self, method):
        if self.saved:
            if not self.error <= self.evaluation["error_bound"] <= TOLERANCE:
                return f"{self.case}: WRONG by {self.error:.1e}, bound {self.evaluation['error_bound']:.1e}"
            return None if method in (None, self.method) else f"{self.case}: answered by {self.method}, not {method}"
        error, gap = self.evaluation["error"], self.gap()
        if method is None and error["code"] in ("inaccurate", "not_positive_definite") and gap > REFUSAL_GAP:
            return None
        return f"{self.case}: REFUSED ({error['code']}: {error['message']}); gap {gap:.1e}"


def compare(cluster, case, **fields):
    fit = cluster.new_fit(cluster.upload(case.csv()))
    seq = cluster.submit(fit, case.parameters, tile=case.tile, **fields)
    truth = case.exact
    return Outcome(case, cluster.result(fit, seq), truth)


def judge(outcomes, method=None):
    """Prints a summary, fails on any fault, and returns the updates by precision. If a method is named, it must have answered."""
    saved, updates = [outcome for outcome in outcomes if outcome.saved], Counter()
    for outcome in saved:
        updates.update(outcome.evaluation["report"]["updates"])
    print(f"\n{len(outcomes)} cases, {len(outcomes) - len(saved)} refused")
    if saved:
        worst = max(o.error / o.evaluation["error_bound"] for o in saved)
        print(f"worst error {max(o.error for o in saved):.1e}; error / bound at most {worst:.3g}")
        print("attempts:", dict(sorted(Counter(o.evaluation["report"]["attempts"] for o in saved).items())))
        print("answered by:", dict(Counter(o.method for o in saved)))
        print("updates:", ", ".join(f"{name} {count / max(updates.total(), 1):.1%}" for name, count in updates.items()))
    faults = [fault for outcome in outcomes if (fault := outcome.fault(method))]
    if faults:
        pytest.fail(f"{len(faults)} of {len(outcomes)} cases:\n" + "\n".join(faults), pytrace=False)
    return updates


def count_and_seed(config, kind):
    count, seed = config.getoption({"varied": "--cases", "hostile": "--hostile"}[kind]), config.getoption("--case-seed")
    seed = secrets.randbits(32) if seed == "fresh" else int(seed)
    print(f"\n{kind} cases from seed {seed}")
    return count, seed


@pytest.mark.parametrize("kind", ["varied", "hostile"])
def test_cases_agree_with_the_reference(cluster, pytestconfig, kind):
    count, seed = count_and_seed(pytestconfig, kind)

    def run(index):
        precision = "double" if index % 11 == 10 else "mixed"
        return compare(cluster, cases.make(kind, seed, index), nodes=1 + index % 3, precision=precision, method="cholesky")

    with ThreadPoolExecutor(min(4, len(os.sched_getaffinity(0)))) as pool:
        updates = judge(list(pool.map(run, range(count))))
    assert count < 20 or all(updates[name] > 0 for name in ("f64", "f32", "f16")), "a precision went untested"


@pytest.mark.parametrize("kind", ["varied", "hostile"])
def test_the_multiscale_method_agrees_with_the_reference(cluster, pytestconfig, kind):
    """Some cases are large, because in a small one a block is regressed on nearly everything."""
    count, seed = count_and_seed(pytestconfig, kind)
    every = pytestconfig.getoption("--large-every")

    def run(index):
        case = cases.make(kind, seed, index, large=index % every == every - 1)
        return compare(cluster, case, nodes=1 + index % 3, method="multiscale")

    with ThreadPoolExecutor(min(4, len(os.sched_getaffinity(0)))) as pool:
        outcomes = list(pool.map(run, range(count)))
    judge(outcomes)
    kept = sum(outcome.method == "multiscale" for outcome in outcomes)
    assert count < 20 or kept > count / 3, "the method gave way so often that it went untested"


def clustered(n):
    rng = np.random.default_rng(n)
    axes, points, _ = cases.scatter("cities", n, rng)
    parameters = {"variance": 1.0, "range": 0.05, "smoothness": 0.8, "nugget": 0.1}
    return cases.Case("cities", axes, points, cases.draw((points, False), parameters, rng), parameters, tile=64)


@pytest.mark.parametrize("method", ["cholesky", "multiscale"])
def test_sizes_round_the_edges_of_a_tile(cluster, method):
    judge([compare(cluster, clustered(n), nodes=3, method=method) for n in (1, 2, 3, 16, 17, 63, 64, 128)], method)
    # On these two the multiscale method has always failed its check and given way.
    judge([compare(cluster, clustered(n), nodes=3, method=method) for n in (65, 129)])


def test_the_factor_has_the_same_bits_on_1_4_and_7_nodes(tmp_path):
    case = clustered(2000)
    with Cluster(7, tmp_path) as cluster:
        for precision, method in [("mixed", "multiscale"), ("mixed", "cholesky"), ("double", "cholesky")]:
            outcomes = [compare(cluster, case, nodes=nodes, precision=precision, method=method) for nodes in (1, 4, 7)]
            judge(outcomes, method)
            reports = [outcome.evaluation["report"] for outcome in outcomes]
            assert [(report["nodes"], report["method"]) for report in reports] == [(1, method), (4, method), (7, method)]
            assert len({report["checksum"] for report in reports}) == 1
        nudged = case.parameters | {"range": 0.05 + 1e-15}
        other = cluster.evaluate(cluster.new_fit(cluster.upload(case.csv())), nudged, tile=64, precision="double")
        assert other["report"]["checksum"] != reports[0]["checksum"], "the checksum must see the last bits"


@pytest.mark.parametrize("nodes, threads", [(1, 3), (5, 1)])
def test_the_command_line_agrees_with_the_reference(tmp_path, nodes, threads):
    case, path = clustered(1500), tmp_path / "data.csv.gz"
    path.write_bytes(gzip.compress(case.csv().encode()))
    evaluation = printed("loglik", path, *as_flags(case.parameters), "--tile", 64, "--nodes", nodes, "--threads", threads)
    assert case.exact.error(evaluation) <= evaluation["error_bound"] <= TOLERANCE
    parts = 1500 * np.log(2 * np.pi) + evaluation["logdet"] + evaluation["quadratic"]
    assert evaluation["loglik"] == pytest.approx(-parts / 2, rel=1e-12)


def real_case(path):
    with gzip.open(path, "rt") as text:
        rows = itertools.islice(csv.DictReader(text), REAL_ROWS)
        table = np.array([[float(row[name]) for name in ("lon", "lat", "value")] for row in rows])
    case = cases.Case(path.name, ("lon", "lat"), table[:, :2], table[:, 2] - table[:, 2].mean(), {})
    variance, size = float(case.values.var()), float(reference.distances(table[:1, :2], table[:, :2], geographic=True).max())
    case.parameters = {"variance": variance, "range": size / 30, "smoothness": 0.7, "nugget": variance / 20}
    return case


def test_real_data_sets_agree_with_the_reference(real_data, tmp_path):
    """The exact value needs 8 GB of memory, and several minutes for each."""
    with Cluster(4, tmp_path, threads=2) as cluster:
        for path in real_data:
            print(f"\n{path.name}", end="")
            case = real_case(path)
            for method in "cholesky", "multiscale":
                judge([compare(cluster, case, method=method)], method)
