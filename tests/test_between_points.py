"""What connections and nodes keep between a fit's points changes no answer, and outlives neither a token nor a node."""

import contextlib
import http.client
import json
import uuid

import numpy as np
import pandas as pd
import pytest
from cluster import Cluster, Refused, history, members, wait_until
from samples import POINT, sites


@contextlib.contextmanager
def one_connection(cluster):
    """Yields a way to submit over it, which returns the status and the body."""
    connection = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=120)

    def submit(token, fit, body):
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": uuid.uuid4().hex}
        connection.request("POST", f"/v1/fits/{fit}/evaluations", json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, json.load(response)

    with contextlib.closing(connection):
        yield submit


@pytest.mark.parametrize("body", [{"parameters": POINT}, {"parameters": "none"}], ids=["a point", "nonsense"])
@pytest.mark.parametrize("then", ["it is revoked", "another comes", "the fit is deleted"])
def test_a_connection_that_has_submitted_gives_its_next_request_no_rights(cluster, then, body):
    own, other = (cluster.request("POST", "/v1/tokens", {"name": uuid.uuid4().hex}) for _ in range(2))
    dataset = cluster.request("POST", "/v1/datasets", sites(20), token=own["token"])["id"]
    fit = cluster.request("POST", "/v1/fits", {"dataset": dataset}, token=own["token"])["id"]
    with one_connection(cluster) as submit:
        for seq in range(2):
            assert submit(own["token"], fit, {"parameters": POINT})[1]["seq"] == seq
            cluster.result(fit, seq)
        if then == "it is revoked":
            cluster.request("DELETE", f"/v1/tokens/{own['id']}")
        elif then == "the fit is deleted":
            cluster.request("DELETE", f"/v1/fits/{fit}")
        status, _ = submit((other if then == "another comes" else own)["token"], fit, body)
    assert status == (401 if then == "it is revoked" else 404 if body["parameters"] == POINT else 400)


def noise(rows):
    """Under `near_zero` its log-likelihood is near zero, so that the pilot is long."""
    rng = np.random.default_rng(1)
    table = pd.DataFrame({"x": rng.random(rows), "y": rng.random(rows), "value": 0.24 * rng.normal(size=rows)})
    return table.to_csv(index=False)


def near_zero(step):
    return {"variance": 0.001, "range": 0.1 * 1.02**step, "smoothness": 0.5, "nugget": 0.0576}


def test_a_point_learns_from_the_latest_answer_whichever_connection_asked_for_that(cluster):
    fit = cluster.new_fit(cluster.upload(noise(20_000)))
    with one_connection(cluster) as submit:
        taught = []
        for step in range(5):
            point = near_zero(step) | {"nugget": 0.5}
            if step == 2:
                cluster.submit(fit, point)
            else:
                submit(cluster.token, fit, {"parameters": point})
            taught.append(cluster.result(fit, step)["report"]["learned_from"])
    assert taught == [None, 0, 1, 2, 3]


def test_a_member_and_then_the_leader_may_be_lost_between_two_points(tmp_path):
    with Cluster(6, tmp_path) as cluster:
        dataset = cluster.upload(noise(80_000))

        def bits(fit, step, node=0):
            def submit():
                with contextlib.suppress(Refused):
                    return [cluster.submit(fit, near_zero(step), node, key=f"{fit} {step}", nodes=6)]

            answer = cluster.result(fit, *wait_until(submit, "a leader"), node)
            return answer["loglik"], answer["report"]["checksum"], answer["report"]["predictors_from"]

        fit = cluster.new_fit(dataset)
        calm = [bits(fit, step) for step in range(4)]
        assert calm[-1][-1] is not None
        twin = cluster.new_fit(dataset)
        harmed = [bits(twin, step) for step in range(2)]
        leader = next(cluster.urls.index(url) for url, it in members(cluster).items() if it["role"] == "leader")
        asked, member, *_ = (node for node in range(6) if node != leader)
        for step, victim in enumerate([member, leader], 2):
            cluster.kill(victim)
            harmed.append(bits(twin, step, asked))
        assert harmed == calm


def test_a_fits_nodes_order_its_sites_while_it_searches_and_may_be_lost_meanwhile(tmp_path):
    with Cluster(4, tmp_path) as cluster:
        dataset = cluster.upload(sites(80_000))

        def logged(text):
            return [node for node in range(4) if text in (tmp_path / f"node-{node}.log").read_text()]

        def first_point(fit, node):
            def submitted():
                with contextlib.suppress(Refused):
                    return history(cluster, fit, node)

            wait_until(submitted, "the end of the search", 600)
            answer = cluster.result(fit, 0, node)
            cluster.request("POST", f"/v1/fits/{fit}/cancel", node=node)
            return answer["parameters"], answer["loglik"], answer["report"]["checksum"]

        fit = cluster.new_fit(dataset, optimize={})
        driver = wait_until(lambda: logged("driving a fit"), "a driver")[0]
        helper = wait_until(lambda: set(logged("ordering ahead")) - {driver}, "a head start").pop()
        cluster.kill(helper)
        harmed = first_point(fit, driver)
        assert harmed == first_point(cluster.new_fit(dataset, driver, optimize={}), driver)
