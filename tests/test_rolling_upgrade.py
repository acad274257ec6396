"""Nodes of two builds make one cluster, and it answers through either while they are upgraded in turn."""

import itertools
import os
import random
import signal
from contextlib import suppress
from functools import partial

import pytest
from builds import another_build, earlier_release
from cluster import BINARY, Cluster, Refused, cholla, members, refusal, wait_until
from samples import POINT, sites

NODES = 5
COPIES = itertools.count()


def places(count, *columns):
    draw = random.Random(count)
    return {name: [draw.random() for _ in range(count)] for name in ("x", "y", *columns)}


def with_covariates(csv):
    header, *rows = (csv.decode() if isinstance(csv, bytes) else csv).split()
    draw = random.Random(0)
    return "\n".join([f"{header},a,b", *(f"{row},{draw.random()},{draw.random()}" for row in rows)])


def upgrade(cluster, node, program):
    os.kill(cluster.nodes[node]["pid"], signal.SIGTERM)
    other = (node + 1) % NODES
    wait_until(lambda: len(members(cluster, other)) < NODES, "the node to leave")
    cluster.nodes[node]["command"][0] = program
    cluster.restart(node)


def answers(cluster, node, requests):
    """On a new copy of the data, so that its files and its order go between the builds too."""
    fit = cluster.new_fit(cluster.upload(with_covariates(sites(1500)) + "\n" * next(COPIES), node), node)
    seqs = [cluster.submit(fit, POINT, node, nodes=NODES, **fields) for fields in requests]
    ended = [cluster.result(fit, seq, node) for seq in seqs]
    assert [it["state"] for it in ended] == ["saved"] * len(seqs), ended
    return ended


def numbers(answer):
    prediction = answer.get("prediction", {})
    return [answer["loglik"], *prediction.get("mean", []), *prediction.get("variance", [])]


def test_every_node_is_upgraded_in_turn_and_each_answers_meanwhile(tmp_path):
    with Cluster(NODES, tmp_path) as cluster:
        program = another_build(BINARY, tmp_path / "node-0.log", tmp_path)
        requests = [
            {"gradient": True},
            {"predict": places(20)},
            {"predict": places(4000, "a", "b"), "mean": {"covariates": ["a", "b"]}},
            {"predict_at": cluster.upload(sites(30))},
        ]
        calm = answers(cluster, 0, requests)
        dataset = cluster.upload(sites(1500))
        fits = [cluster.new_fit(dataset, optimize={})]
        for node in range(NODES):
            upgrade(cluster, node, program)
            fits.append(cluster.new_fit(dataset, node, optimize={}))
            for door in (0, NODES - 1):
                for answer, twin in zip(answers(cluster, door, requests), calm, strict=True):
                    assert answer["report"]["nodes"] <= max(node + 1, NODES - node - 1)
                    assert numbers(answer) == numbers(twin)
            status = cholla("status", env={"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}).stdout
            assert status.count("upgraded") == node + 1
            assert ("An upgrade is under way" in status) == (node + 1 < NODES)

        def ended(fit):
            shown = cluster.request("GET", f"/v1/fits/{fit}?wait=20")
            return shown["state"] != "running" and shown

        first, *others = [wait_until(partial(ended, fit), "the fit", 600) for fit in fits]
        for other in others:
            assert other["converged"], other
            assert other["loglik"] == pytest.approx(first["loglik"], abs=0.01)


def visited_twice(count: int) -> str:
    """So many sites, each with two rows of one `kind`."""
    header, *rows = sites(count).decode().splitlines()
    return f"{header},kind\n" + "".join(f"{row},{nth % 2}\n" for nth, row in enumerate(rows)) * 2


@pytest.mark.skipif(not earlier_release("49cfcac6"), reason="needs format 22: run scripts/build-release 49cfcac6")
def test_a_new_model_waits_until_every_member_can_read_it(tmp_path):
    cluster = Cluster(NODES, tmp_path)
    cluster.command[0] = earlier_release("49cfcac6")
    with cluster:
        dataset = cluster.upload(sites(200))
        fit, point = cluster.new_fit(dataset), POINT | {"scale_x": 0.5}
        # Format 22 knows these options, but takes them only on few sites.
        limited = [({"nugget2": 0.2}, {"nugget_by": "kind"}), ({"effect_variance": 0.1}, {"effects": "(site)"})]
        few, many = (cluster.upload(visited_twice(count)) for count in (200, 2500))
        on_few, on_many = cluster.new_fit(few), cluster.new_fit(many)
        for node in range(NODES):
            upgrade(cluster, node, BINARY)
            if node in (0, NODES - 2):
                assert refusal(cluster.submit, fit, point, scale=["x"]).code == "unavailable"
                assert refusal(cluster.new_fit, dataset, optimize={"scale": ["x"]}).code == "unavailable"
                assert cluster.evaluate(fit, POINT)["state"] == "saved"
                for more, options in limited:
                    assert refusal(cluster.submit, on_many, POINT | more, **options).code == "unavailable"
                    assert refusal(cluster.new_fit, many, optimize=options).code == "unavailable"
                    assert cluster.evaluate(on_few, POINT | more, **options)["state"] == "saved"

        def answered():
            with suppress(Refused):
                return cluster.evaluate(fit, point, scale=["x"])

        assert wait_until(answered, "the new rules")["state"] == "saved"
        for more, options in limited:
            assert cluster.evaluate(on_many, POINT | more, **options)["state"] == "saved"
