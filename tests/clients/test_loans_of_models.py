"""A Python model takes its data off the cluster when it is gone, unless anyone could still want that."""

import gc
import multiprocessing
import pickle
import sys
from concurrent.futures import ProcessPoolExecutor

import cholla
import numpy as np
import pytest

POINT = {"variance": 1, "range": 0.2, "smoothness": 0.5, "nugget": 0.1}


@pytest.fixture
def own():
    with cholla.Cluster.local(threads=1) as cluster:
        yield cluster


def make(cluster, seed):
    rng = np.random.default_rng(seed)
    return cholla.Model.from_arrays(rng.random((20, 2)), rng.normal(size=20), cluster=cluster)


def listed(cluster, kind):
    return [it["id"] for it in cluster.request("GET", f"/v1/{kind}")[kind]]


def test_a_loop_of_models_stays_within_a_small_quota(own):
    own.request("POST", "/v1/quotas", {"datasets": 3, "fits": 3})
    with cholla.Cluster(own.urls, own.request("POST", "/v1/tokens", {"name": "ann"})["token"]) as analyst:
        for seed in range(8):
            model = make(analyst, seed)
            model.loglik(POINT)
            model.fit(fixed=POINT).delete()


def test_a_model_that_was_refused_a_fit_gets_one_once_there_is_room(own):
    own.request("POST", "/v1/quotas", {"fits": 1})
    with cholla.Cluster(own.urls, own.request("POST", "/v1/tokens", {"name": "ann"})["token"]) as analyst:
        model = make(analyst, 0)
        fit = model.fit(fixed=POINT)
        with pytest.raises(cholla.OverQuota):
            model.loglik(POINT)
        fit.delete()
        assert np.isfinite(model.loglik(POINT))


def test_what_can_be_come_back_to_stays(own):
    twin, named, submitted = make(own, 0), make(own, 1).dataset, make(own, 2).submit(fixed=POINT)
    fit, pickled = pickle.dumps(make(own, 3).fit(fixed=POINT)), pickle.dumps(make(own, 4))
    right = [make(own, seed).loglik(POINT) for seed in (0, 4)]
    gc.collect()
    make(own, 0)
    assert len(listed(own, "datasets")) == 4 and named in listed(own, "datasets")
    assert [twin.loglik(POINT), pickle.loads(pickled).loglik(POINT)] == pytest.approx(right)
    assert make(own, 2).wait(submitted).converged and len(pickle.loads(fit).history())


def test_a_forked_worker_keeps_the_model_that_its_parent_has_dropped(own, run):
    program = """if True:
        import cholla, os
        make = lambda last: cholla.Model.from_arrays([[0, 0], [0, 1], [1, 0]], [1, 2, last], intercept=False)
        model, (waits, tells) = make(4), os.pipe()
        if not os.fork():
            os.close(tells)
            os.read(waits, 1)
            model.loglik([1, 1, 1, 1])
        else:
            del model
            make(5)
            os.close(tells)
            assert os.wait()[1] == 0
    """
    run(sys.executable, "-c", program, PYTHONPATH="clients/python/src", CHOLLA_SERVER=own.urls[0], CHOLLA_TOKEN=own._token)


def test_a_worker_that_comes_after_its_parent_has_dropped_the_model_leaves_no_fit_behind(own):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as worker:
        for seed in range(5):
            code = f"__import__('pickle').loads({pickle.dumps(make(own, seed))!r}).loglik({POINT})"
            gc.collect()
            make(own, 9)
            assert np.isfinite(worker.submit(eval, code).result())
    assert len(listed(own, "fits")) <= 2


def test_a_model_and_its_worker_go_on_in_one_fit_when_theirs_is_deleted(own):
    model = make(own, 0)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as worker:
        for _ in range(2):
            assert model.loglik(POINT) == worker.submit(model.loglik, POINT).result()
            [fit] = listed(own, "fits")
            assert len(own.request("GET", f"/v1/fits/{fit}/evaluations")["evaluations"]) == 2
            own.delete_fit(fit)
