"""A bit flips in a real node, in a number that the check takes on trust. The answer must be right all the same."""

import contextlib
import io
import re
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from audit import jobs
from cluster import Cluster, Refused, wait_until

POINT = {"variance": 1.2, "range": 0.1, "smoothness": 0.5, "nugget": 0.16}
WHOLE, MULTISCALE = {"method": "cholesky"}, {"method": "multiscale"}
SITE, BIT = 77, 50
BYTES_AT_ONCE = 1 << 20


@contextlib.contextmanager
def memory_of(cluster, node):
    try:
        memory = open(f"/proc/{cluster.nodes[node]['pid']}/mem", "r+b", buffering=0)
    except OSError:
        pytest.skip("it needs to write to another process's memory")
    with memory:
        yield memory


def parts_in_use(memory):
    """The address and the bytes of each."""
    folder = Path(memory.name).parent
    with open(folder / "pagemap", "rb", buffering=0) as pagemap:
        for ends in re.findall(r"^(\w+)-(\w+) rw-p \w+ 00:00", (folder / "maps").read_text(), re.M):
            first, end = (int(it, 16) for it in ends)
            pagemap.seek(first // 512)
            pages = np.flatnonzero(np.frombuffer(pagemap.read((end - first) // 512), np.uint64) >> np.uint64(62))
            for start in first + np.unique(pages * 4096 // BYTES_AT_ONCE) * BYTES_AT_ONCE:
                with contextlib.suppress(OSError):
                    memory.seek(start)
                    yield start, memory.read(min(BYTES_AT_ONCE, end - start))


def places_of(memory, number):
    """The addresses of all doubles that are this number to twelve digits."""
    with np.errstate(all="ignore"):
        return [start + 8 * at for start, part in parts_in_use(memory) for at in np.flatnonzero(np.abs(np.frombuffer(part) / number - 1) < 1e-12)]


def written(memory):
    return int(re.search(r"wchar: (\d+)", Path(memory.name).with_name("io").read_text())[1])


def ticks_of(memory):
    return int(Path(memory.name).with_name("stat").read_text().rpartition(")")[2].split()[11])


def flip(memory, place):
    memory.seek(place + BIT // 8)
    byte = memory.read(1)[0]
    memory.seek(place + BIT // 8)
    memory.write(bytes([byte ^ 1 << BIT % 8]))


def assert_alike(answer, calm):
    assert answer["state"] == "saved" and answer["loglik"] == pytest.approx(calm["loglik"], rel=1e-8), answer
    if "prediction" in calm:
        both = answer["prediction"], calm["prediction"]
        assert both[0]["mean"] == pytest.approx(both[1]["mean"], abs=sum(it["mean_error_bound"] for it in both))


def was_damaged(answer):
    return any(retry["reason"] == "damaged" for retry in answer["report"]["retries"])


def flip_each_copy(cluster, table, number, fields, node=0):
    """Evaluates after a flip in each copy of a number that the node keeps between evaluations."""
    fit, fields = cluster.new_fit(cluster.upload(table.to_csv(index=False))), fields | {"nodes": len(cluster.nodes)}
    calm = cluster.evaluate(fit, POINT, **fields)
    with memory_of(cluster, node) as memory:
        for nth in range(min(len(places_of(memory, number)), 10)):
            places = places_of(memory, number)
            flip(memory, places[nth % len(places)])
            assert_alike(cluster.evaluate(fit, POINT, **fields), calm)
        # Some copies are in freed memory. This time the flip is sure to matter.
        for place in places_of(memory, number):
            flip(memory, place)
    assert_alike(answer := cluster.evaluate(fit, POINT, **fields), calm)
    assert was_damaged(answer)
    assert not was_damaged(cluster.evaluate(fit, POINT, **fields)), "the node has kept its damaged copy"


CASES = {
    "a coordinate": ("x", WHOLE),
    "a value": ("value", MULTISCALE),
    "a residual": ("residual", WHOLE | {"mean": {}}),
    "a known noise": ("noise", MULTISCALE | {"noise": "noise"}),
    "a coordinate in the far field": ("y", MULTISCALE | {"product": "far_field"}),
    "a coordinate for a map": ("x", MULTISCALE | {"predict": {"x": [0.1, 0.5], "y": [0.2, 0.5]}}),
}


@pytest.mark.parametrize("case", CASES)
def test_in_the_data(tmp_path, case):
    rng, (column, fields) = np.random.default_rng(1), CASES[case]
    table = jobs.plane(rng, 1200).assign(noise=rng.uniform(0.01, 0.3, 1200))
    with Cluster(1, tmp_path) as cluster:
        flip_each_copy(cluster, table, table.assign(residual=table.value - table.value.mean())[column][SITE], fields)


@pytest.mark.parametrize("function", [np.exp, np.positive], ids=["a value", "its logarithm"])
def test_in_transformed_data(tmp_path, function):
    logs = jobs.plane(np.random.default_rng(1), 1200)
    with Cluster(1, tmp_path) as cluster:
        flip_each_copy(cluster, logs.assign(value=np.exp(logs.value)), function(logs.value[SITE]), MULTISCALE | {"transform": "log"})


def test_in_a_stations_mean(tmp_path):
    rng = np.random.default_rng(1)
    table = pd.concat([jobs.plane(rng, 400)] * 3).assign(value=rng.normal(size=1200))
    with Cluster(1, tmp_path) as cluster:
        flip_each_copy(cluster, table, table.value[SITE].mean(), WHOLE)


def test_on_a_node_that_does_not_judge(tmp_path):
    """Each node reads the values of its own rows only, so both are tried."""
    with Cluster(2, tmp_path) as cluster:
        for node in range(2):
            table = jobs.plane(np.random.default_rng(node), 800)
            flip_each_copy(cluster, table, table.value[SITE], WHOLE, node)


def test_in_a_stored_dataset(tmp_path):
    rng = np.random.default_rng(1)
    table = pd.DataFrame({"x": rng.random(80_000), "y": rng.random(80_000), "value": rng.normal(size=80_000)})
    with Cluster(1, tmp_path, threads=4) as cluster, memory_of(cluster, 0) as memory:
        calm = cluster.evaluate(fit := cluster.new_fit(cluster.upload(table.to_csv(index=False))), POINT)
        for place in places_of(memory, table.value[SITE]):
            flip(memory, place)
        assert_alike(answer := cluster.evaluate(fit, POINT), calm)
        assert was_damaged(answer)


def test_in_the_table_of_covariances(tmp_path):
    """The sites are on a lattice, but for one that is near another. Only that pair reads its piece of the table."""
    x, y = np.indices((90, 90)).reshape(2, -1) / 64
    x[SITE], y[SITE] = x[0] + 0.01, y[0]
    table = pd.DataFrame({"x": x, "y": y, "value": np.random.default_rng(1).normal(size=len(x))})
    middle = (np.float64(0.01**2).view(np.int64) >> 44 << 44 | 1 << 43).view(float)
    constant = POINT["variance"] * np.exp(-np.sqrt(middle) / POINT["range"])
    with Cluster(1, tmp_path) as cluster, memory_of(cluster, 0) as memory:
        fit = cluster.new_fit(cluster.upload(table.to_csv(index=False)))
        seq = cluster.submit(fit, POINT, precision="double")
        wait_until(lambda: places_of(memory, constant), "the table")
        # A number is sealed a moment after it is made.
        began = ticks_of(memory)
        wait_until(lambda: ticks_of(memory) > began + 3, "some more work")
        cluster.pause(0)
        for place in places_of(memory, constant):
            flip(memory, place)
        cluster.resume(0)
        answer = cluster.result(fit, seq)
        assert_alike(answer, cluster.evaluate(fit, POINT, precision="double"))
        assert was_damaged(answer)


def test_in_the_fitted_mean_of_a_map(tmp_path):
    """The intercept's weight is flipped a third of the way through a map of many batches."""
    rng = np.random.default_rng(1)
    table, new = jobs.plane(rng, 400), pd.DataFrame(rng.random((4000, 2)), columns=["x", "y"])
    with Cluster(1, tmp_path) as cluster, memory_of(cluster, 0) as memory:
        fit = cluster.new_fit(cluster.upload(table.to_csv(index=False)))
        fields = {"mean": {}, "predict_at": cluster.upload(new.assign(value=0).to_csv(index=False))}

        def rows(answer):
            return pd.read_csv(io.StringIO(cluster.request("GET", f"/v1/datasets/{answer['prediction']['file']}/content")))

        began = ticks_of(memory)
        calm = cluster.evaluate(fit, POINT, **fields)
        ticks, right = ticks_of(memory) - began, rows(calm)
        weight = (table.value.mean() - calm["coefficients"]["estimates"][0]) * len(table) ** 0.5
        # The map takes a tenth of a second, so the pause can come too late. The answer must be right each time.
        for _ in range(20):
            began, seq = ticks_of(memory), cluster.submit(fit, POINT, **fields)
            wait_until(lambda: ticks_of(memory) > began + ticks / 3, "a part of the map")
            cluster.pause(0)
            for place in places_of(memory, weight) + places_of(memory, -weight):
                flip(memory, place)
            cluster.resume(0)
            answer = cluster.result(fit, seq)
            assert answer["state"] == "saved", answer
            assert rows(answer).to_numpy() == pytest.approx(right.to_numpy(), abs=1e-4)
            if was_damaged(answer):
                break
        assert was_damaged(answer)


def test_in_an_answer_while_its_map_is_stored(tmp_path):
    """The log-likelihood is flipped once the file of the draws has been begun."""
    rng = np.random.default_rng(1)
    table, new = jobs.plane(rng, 100), dict(zip("xy", rng.random((2, 500)).tolist()))
    with Cluster(1, tmp_path) as cluster, memory_of(cluster, 0) as memory:
        fit, fields = cluster.new_fit(cluster.upload(table.to_csv(index=False))), {"predict": new, "draws": 10_000}
        calm = cluster.evaluate(fit, POINT, **fields | {"draws": 1})
        before, seq = written(memory), cluster.submit(fit, POINT, **fields)
        while written(memory) < before + 5e6:
            assert cluster.request("GET", f"/v1/fits/{fit}/evaluations/{seq}")["state"] in ("queued", "running")
        cluster.pause(0)
        for place in places_of(memory, calm["loglik"]):
            flip(memory, place)
        cluster.resume(0)
        answer = cluster.result(fit, seq)
        assert answer["loglik"] == pytest.approx(calm["loglik"], rel=1e-8) and was_damaged(answer)


def change_a_digit(cluster, node, loglik):
    """In every copy of its text that the node has in memory. Returns how many there were."""
    text, changed = f'"loglik":{loglik!r}'.encode(), 0
    with memory_of(cluster, node) as memory:
        for start, part in parts_in_use(memory):
            for found in re.finditer(re.escape(text), part):
                memory.seek(start + found.start() + 10)
                changed += memory.write(bytes([text[10] ^ 2 if text[10] < ord("8") else text[10] ^ 1]))
    return changed


def has_noticed_a_change(folder):
    return any("has changed in this node's memory" in log.read_text() for log in folder.rglob("*.log"))


def read_until_available(cluster, path, node=0):
    def read():
        try:
            return cluster.request("GET", path, node=node)
        except Refused as refused:
            assert refused.code == "unavailable", refused

    return wait_until(read, "the voter to read its disk again")


@pytest.mark.parametrize("nodes", [1, 3])
def test_in_an_answer_that_the_ledger_holds(tmp_path, nodes):
    """The voters read their disks again, with no restart."""
    with Cluster(nodes, tmp_path) as cluster:
        fit = cluster.new_fit(cluster.upload(jobs.plane(np.random.default_rng(1), 100).to_csv(index=False)))
        calm = cluster.evaluate(fit, POINT)
        assert sum(change_a_digit(cluster, node, calm["loglik"]) for node in range(nodes))
        assert read_until_available(cluster, f"/v1/fits/{fit}/evaluations/{calm['seq']}") == calm
        assert has_noticed_a_change(tmp_path)
        cluster.kill(0)
        cluster.restart(0)
        assert read_until_available(cluster, f"/v1/fits/{fit}/evaluations/{calm['seq']}") == calm


def test_in_a_result_that_nobody_reads_before_the_next_snapshot(tmp_path):
    with Cluster(1, tmp_path) as cluster:
        dataset = cluster.upload(jobs.plane(np.random.default_rng(1), 100).to_csv(index=False))
        path = f"/v1/fits/{cluster.new_fit(dataset, optimize={})}"
        wait_until(lambda: "converged" in cluster.request("GET", path + "?wait=20"), "the fit", 600)
        calm = cluster.request("GET", path)
        assert change_a_digit(cluster, 0, calm["loglik"])

        def lengthen_the_log():
            with contextlib.suppress(Refused):
                bulky = f"/v1/fits/{cluster.new_fit(dataset, optimize={'data': 'x' * 16_000})}"
                cluster.request("POST", bulky + "/cancel")
                cluster.request("DELETE", bulky)
            return has_noticed_a_change(tmp_path)

        assert any(lengthen_the_log() for _ in range(6000))
        cluster.kill(0)
        cluster.restart(0)
        assert cluster.request("GET", path) == calm
