"""Promises that the record of a load does not touch, each tried on a calm cluster of three. `python -m audit.corners SEED`

Each function names its rows of tests/promise-list.md, and fails by an assertion.
"""

import collections
import contextlib
import io
import os
import pickle
import re
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import maps
import numpy as np
import pandas as pd
from cluster import BINARY, Cluster, as_flags, refusal
from cluster import cholla as shell
from scipy import stats

from . import dense, jobs

sys.path.append(str(Path(__file__).parents[2] / "clients/python/src"))
import cholla

TREND = {"covariates": ["height"]}


def opened(cluster, table):
    return cluster.new_fit(cluster.upload(table.to_csv(index=False)))


def listed(table):
    return table.drop(columns="value").to_dict("list")


def floats_keep_their_bits(cluster, rng, folder):
    """P13: through JSON and through the exported history."""
    fit, points = opened(cluster, jobs.plane(rng, 60)), [jobs.point(rng) for _ in range(50)]
    answers = [cluster.evaluate(fit, point) for point in points]
    exported = pd.read_csv(io.StringIO(cluster.request("GET", f"/v1/fits/{fit}/history")), float_precision="round_trip")
    assert [answer["parameters"] for answer in answers] == points == exported[list(points[0])].to_dict("records")
    assert [answer["loglik"] for answer in answers] == list(exported.loglik)


def coefficients_are_least_squares(cluster, rng, folder):
    """P5: with 100 covariates, by both methods."""
    table, point = jobs.layer(rng, 1200), jobs.point(rng)
    fit, mean = opened(cluster, table), {"covariates": jobs.COVARIATES}
    exact = maps.Kriging(table, point, mean)
    expected, errors = np.linalg.solve(exact.triangle, exact.along), np.linalg.norm(np.linalg.inv(exact.triangle), axis=1)
    for method in "cholesky", "multiscale":
        found = cluster.evaluate(fit, point, mean=mean | {"reml": True}, method=method)["coefficients"]
        assert np.abs((found["estimates"] - expected) / errors).max() < 1e-2, method
        assert np.allclose(found["standard_errors"], errors, rtol=1e-2), method


def draws_have_their_distribution(cluster, rng, folder):
    """P25: whitened by the dense conditional covariance, they are independent standard normals, below and above 2,000 sites."""
    for sites in 700, 3000:
        table, new, point, draws = jobs.plane(rng, sites), jobs.plane(rng, 60), jobs.point(rng), 10_000
        new.loc[:9, "height"] *= 30  # Here the doubt about the mean is much of the variance.
        _, rows = maps.run(cluster, opened(cluster, table), point, new, mean=TREND, draws=draws, seed=int(rng.integers(1 << 30)))
        exact = maps.Kriging(table, point, TREND)
        gaps = rows.filter(like="draw").to_numpy() - exact.predict(new)[0][:, None]
        white = np.linalg.solve(np.linalg.cholesky(exact.conditional_covariance(new)), gaps)
        products = (white @ white.T / draws - np.eye(len(new))) / np.sqrt(1 + np.eye(len(new)))
        assert np.abs(white.mean(1)).max() * draws**0.5 < 5.5 and np.abs(products).max() * draws**0.5 < 6, sites
        assert abs(white.std() - 1) < 0.01 and stats.kstest(white[:, :2000].ravel(), "norm").pvalue > 1e-6, sites


def new_sites_are_independent(cluster, rng, folder):
    """P28: a site's prediction is the same alone, and among others that are far, repeated or extreme."""
    table, new, point = jobs.plane(rng, 900), jobs.plane(rng, 40), jobs.point(rng)
    others = pd.concat([new, new, new.assign(x=new.x + 1e6), new.assign(height=1e6), table[:50]], ignore_index=True)
    fit, expected = opened(cluster, table), maps.Kriging(table, point, TREND).predict(new)
    for method in "cholesky", "multiscale":
        for company in new, others:
            answer = cluster.evaluate(fit, point, mean=TREND, method=method, predict=listed(company))["prediction"]
            assert np.abs((answer["mean"][:40] - expected[0]) / expected[1] ** 0.5).max() < 1e-2, (method, len(company))
            assert np.allclose(answer["variance"][:40], expected[1], rtol=0.01), (method, len(company))


def new_sites_outlast_their_prediction(cluster, rng, folder):
    """P28 and P50: neither they, nor the data, nor the fit can be deleted while it is at work."""
    data, new = (cluster.upload(jobs.plane(rng, n).to_csv(index=False)) for n in (4000, 3000))
    fit = cluster.new_fit(data)
    cluster.submit(fit, jobs.point(rng), precision="double", tile=32)
    seq = cluster.submit(fit, jobs.point(rng), predict_at=new)
    for node, path in enumerate([f"datasets/{new}", f"datasets/{data}", f"fits/{fit}"]):
        assert refusal(cluster.request, "DELETE", f"/v1/{path}", node=node).code == "conflict", path
    assert len(maps.rows(cluster, cluster.result(fit, seq))) == 3000
    cluster.request("DELETE", f"/v1/datasets/{new}")


def flip_a_number(pid, rng, spared):
    """Changes a high bit amid floats in a process's memory, unless that number is one of `spared`. Returns whether it found one."""
    regions = re.findall(r"^(\w+)-(\w+) rw-p \w+ 00:00 .*?^Rss: +(\d+)", Path(f"/proc/{pid}/smaps").read_text(), re.M | re.S)
    shares = np.array([int(resident) for *_, resident in regions])
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory, contextlib.suppress(OSError):
        for nth in rng.choice(len(regions), 5000, p=shares / shares.sum()):
            place = int(rng.integers(*(int(end, 16) // 256 for end in regions[nth][:2]))) * 256
            words = np.frombuffer(os.pread(memory.fileno(), 256, place))
            if ((1e-60 < abs(words)) & (abs(words) < 1e6)).all() and words[0] not in spared:
                return os.pwrite(memory.fileno(), (words[:1].view(np.int64) ^ 1 << int(rng.integers(44, 54))).tobytes(), place)
    return False


def flipped_bits_give_no_wrong_number(_, rng, folder):
    """P11: bits flip in a node that computes. The dataset's own numbers are spared, as the row allows. It needs root."""
    table, point, outcomes = jobs.plane(rng, 3000), jobs.point(rng, 0.5), collections.Counter()
    table.to_csv(file := folder / "data.csv", index=False)
    expected, spared = dense.loglik(str(file), point, None), set(table.to_numpy().ravel())
    with Cluster(2, folder / "cluster", flags=["--memory", "1GiB"]) as cluster:
        dataset = cluster.upload(file.read_text())
        for route in [{"precision": "double"}, {"method": "cholesky"}, {"method": "multiscale"}] * 20:
            seq = cluster.submit(fit := cluster.new_fit(dataset), point, nodes=2, **route)
            for _ in range(6):
                time.sleep(rng.uniform(0, 0.1))
                outcomes["flips"] += bool(flip_a_number(cluster.nodes[rng.integers(2)]["pid"], rng, spared))
            answer = cluster.result(fit, seq)
            assert answer["state"] == "failed" or abs(answer["loglik"] / expected - 1) <= 1e-8, (route, answer, expected)
            outcomes["refused" if "error" in answer else "tried again" if answer["report"]["attempts"] > 1 else "unharmed"] += 1
    print(f"       {dict(outcomes)}")
    assert outcomes["tried again"] or outcomes["refused"], "no flip mattered"


def stints_of_a_factor(cluster, rng, nodes):
    """The tile and the node of each stint of an all-double factor of 32 tiles a side, in the order of their starts."""
    fit = opened(cluster, jobs.plane(rng, 32 * 96))
    cluster.evaluate(fit, jobs.point(rng), precision="double", tile=96, nodes=nodes, trace=True)
    events = cluster.request("GET", f"/v1/fits/{fit}/evaluations/0/trace")["traceEvents"]
    stints = sorted((event for event in events if event["name"] in ("diagonal", "panel")), key=lambda event: event["ts"])
    return [(tuple(map(int, re.findall(r"\d+", stint["args"]["tile"]))), stint["pid"]) for stint in stints]


def the_critical_path_goes_first(cluster, rng, folder):
    """P72: once a diagonal tile has its last input, its node updates no later column away from the diagonal until it is finished."""
    for nodes in 1, 3:  # On these a row of tiles has one node.
        stints = stints_of_a_factor(cluster, rng, nodes)
        ends = {tile: (nth, node) for nth, (tile, node) in enumerate(stints)}
        for k in range(1, 32):
            (ready, source), (done, home) = ends[k, k - 1], ends[k, k]
            updates = [(i, j) for (i, j), node in stints[ready:done] if node == home and i - 1 > j >= k]
            assert source == home and not updates, (nodes, k, updates)


def tiles_are_dealt_in_cycles(cluster, rng, folder):
    """P73: every task of a tile runs on one node, which its row and its column decide, on some grid."""
    homes = set(stints_of_a_factor(cluster, rng, 3))
    cycles = [{(i % rows, j % columns, node) for (i, j), node in homes} for rows, columns in [(3, 1), (1, 3)]]
    assert len(homes) == 32 * 33 // 2 and len({node for _, node in homes}) == 3 == min(map(len, cycles)), cycles


def bad_input_is_named(cluster, rng, folder):
    """P77: by its line and column, or by its field."""
    for cell in "nan", "inf", "", "1e999", "one":
        row = int(rng.integers(100, 900))
        table = jobs.plane(rng, 1000).astype(object)
        table.loc[row, "y"] = cell
        refused = refusal(cluster.upload, table.to_csv(index=False))
        assert (refused.status, refused.code, refused.retryable) == (400, "invalid_input", False), refused
        assert "y`" in refused.message and any(str(row + skip) in refused.message for skip in (1, 2)), refused
    fit, point = opened(cluster, jobs.plane(rng, 50)), jobs.point(rng)
    for name, value in ("unheard_of", 1), ("tile", -1), ("method", "guess"), ("draws", 1.5), ("gradient", "all"):
        refused = refusal(cluster.submit, fit, point, **{name: value})
        assert refused.code == "invalid_input" and name in refused.message, refused


def limits_are_as_stated(cluster, rng, folder):
    """P78: the last that is allowed is answered, and the next is refused."""
    table = jobs.layer(rng, 300).drop(columns="z")
    fit, point = opened(cluster, table), jobs.point(rng)
    sites = lambda n: jobs.plane(rng, n)[["x", "y"]].to_dict("list")
    for most, fields in [
        (4096, lambda n: {"predict": sites(n)}),
        (100, lambda n: {"mean": {"covariates": [*jobs.COVARIATES, "height"][:n]}}),
        (10_000, lambda n: {"predict": sites(2), "draws": n}),
        (255, lambda n: {"key": "k" * n}),
    ]:
        assert cluster.evaluate(fit, point, **fields(most))["state"] == "saved", most
        assert refusal(cluster.submit, fit, point, **fields(most + 1)).code == "invalid_input", most


def pages_make_the_whole_list(cluster, rng, folder):
    """P79: at any size of page, each from another node, and with gaps among the ids."""
    fits = [opened(cluster, jobs.plane(rng, 20)) for _ in range(12)]
    for fit in fits[3:6]:
        cluster.request("DELETE", f"/v1/fits/{fit}")
    for _ in range(11):
        cluster.evaluate(fits[0], jobs.point(rng))
    for path in "/v1/datasets", "/v1/fits", f"/v1/fits/{fits[0]}/evaluations":
        kind = path.split("/")[-1]
        for limit in 1, 4, 11:
            page = cluster.request("GET", f"{path}?limit={limit}")
            found = page[kind]
            while "next" in page:
                page = cluster.request("GET", f"{path}?limit={limit}&from={page['next']}", node=len(found) % 3)
                found += page[kind]
            names = lambda things: [thing.get("id", thing.get("seq")) for thing in things]
            assert names(found) == names(cluster.request("GET", path)[kind]), (path, limit)


def files_appear_whole(cluster, rng, folder):
    """P82: killed as soon as anything is written, or short of room, the command leaves the old file or the whole new one."""
    data, out, point = folder / "data.csv", folder / "out", jobs.point(rng)
    jobs.plane(rng, 200).to_csv(data, index=False)
    out.mkdir()
    command = ["predict", data, *as_flags(point), "--grid", 300, "--server", cluster.urls[0]]
    fits = cluster.request("GET", "/v1/fits")
    for flag, name in ("--out", "a.parquet"), ("--out", "a.nc"), ("--out", "a.xlsx"), ("--map", "a.jpg"), ("--map", "a.csv"):
        assert shell(*command, flag, out / name).returncode and not list(out.iterdir()), name
    assert cluster.request("GET", "/v1/fits") == fits, "work was begun"
    for flag, name in ("--out", "a.csv"), ("--out", "a.csv.gz"), ("--out", "a.tif"), ("--map", "a.png"):
        file = out / name
        words = list(map(str, [BINARY, *command, flag, file]))
        subprocess.run(words, check=True, capture_output=True)
        whole = file.read_bytes()
        file.write_bytes(b"old")
        limited = subprocess.run(["prlimit", f"--fsize={len(whole) // 2}", *words], capture_output=True)
        assert limited.returncode and file.read_bytes() == b"old", name
        sizes = lambda: sum(entry.stat().st_size for entry in os.scandir(out))
        before, process = sizes(), subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            while process.poll() is None and sizes() == before:
                time.sleep(0.0005)
        except FileNotFoundError:
            pass
        process.send_signal(signal.SIGKILL)
        process.wait()
        assert file.read_bytes() in (b"old", whole), name


def saved_fits_load_anywhere(cluster, rng, folder):
    """P86: on another cluster, a fit with a formula and a factor predicts and validates as before."""
    table, new = (jobs.plane(rng, n).assign(soil=rng.choice(["clay", "sand", "7"], n)) for n in (400, 50))
    with cholla.Cluster(cluster.urls, cluster.token) as here, Cluster(1, folder / "other") as other:
        fit = cholla.Model(table, "value ~ soil + poly(height, 2)", cluster=here).fit()
        fit.save(folder / "fit.cholla")
        (folder / "fit.pickle").write_bytes(pickle.dumps((fit, new)))
        expected = fit.predict(new).to_frame(), fit.validate().rows
        script = """if True:
            import cholla, pickle
            pickled, new = pickle.load(open("fit.pickle", "rb"))
            found = [(fit.predict(new).to_frame(), fit.validate().rows) for fit in (pickled, cholla.load("fit.cholla"))]
            pickle.dump(found, open("found.pickle", "wb"))
        """
        there = {"CHOLLA_SERVER": other.urls[0], "CHOLLA_TOKEN": other.token, "PYTHONPATH": str(Path(cholla.__file__).parents[1])}
        subprocess.run([sys.executable, "-c", script], cwd=folder, env=os.environ | there, check=True)
    for found in pickle.loads((folder / "found.pickle").read_bytes()):
        for ours, theirs in zip(expected, found):
            pd.testing.assert_frame_equal(ours, theirs, rtol=1e-6)


def threads_get_their_own_answers(cluster, rng, folder):
    """P86: and so do the points of a batch, in order."""
    table, points = jobs.plane(rng, 300), [jobs.point(rng) for _ in range(64)]
    table.to_csv(file := folder / "data.csv", index=False)
    expected = [dense.loglik(str(file), point, {"covariates": [], "reml": False}) for point in points]
    with cholla.Cluster(cluster.urls, cluster.token) as here, ThreadPoolExecutor(16) as pool:
        model = cholla.Model(table, cluster=here)
        batches = pool.map(model.logliks, [points[:32], points[32:]])
        for found in list(pool.map(model.loglik, points)), np.concatenate(list(batches)):
            assert np.allclose(found, expected, rtol=1e-8, atol=0)


CORNERS = [floats_keep_their_bits, coefficients_are_least_squares, draws_have_their_distribution, new_sites_are_independent]
CORNERS += [new_sites_outlast_their_prediction, bad_input_is_named, limits_are_as_stated, pages_make_the_whole_list]
CORNERS += [files_appear_whole, saved_fits_load_anywhere, threads_get_their_own_answers, flipped_bits_give_no_wrong_number]
CORNERS += [the_critical_path_goes_first, tiles_are_dealt_in_cycles]


def main(seed, *names):
    broken = 0
    with tempfile.TemporaryDirectory() as root, Cluster(3, Path(root, "cluster"), flags=["--memory", "2GiB"]) as cluster:
        os.environ["CHOLLA_TOKEN"] = cluster.token
        for nth, corner in enumerate(CORNERS):
            if corner.__name__ in names or not names:
                (folder := Path(root, corner.__name__)).mkdir()
                try:
                    corner(cluster, np.random.default_rng([int(seed), nth]), folder)
                    print(f"kept   {corner.__name__}", flush=True)
                except Exception:
                    print(f"BROKEN {corner.__name__}\n{traceback.format_exc(limit=-3)}", flush=True)
                    broken += 1
    return broken


if __name__ == "__main__":
    sys.exit(bool(main(*sys.argv[1:])))
