"""Each worker of a pool makes its own `Model` of the same data, on one cluster. Their points are then in other fits, so
the differences between their answers are noise, and nothing warns.

It breaks N83, as a user would read it. In the control, the workers are sent one model.
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from itertools import cycle

import cholla
from _clients_differences import field, judge, places, slopes
from _maps_common import node
from verdict import verdict


@cache
def own_model():
    return cholla.Model(field(1500))


def on_own_model(point):
    return own_model().loglik(point)


if __name__ == "__main__":
    points, context = places(2), multiprocessing.get_context("spawn")
    with node(), ProcessPoolExecutor(1, context) as first, ProcessPoolExecutor(1, context) as second:
        errors_of, workers = judge(cholla.Model(field(1500)), points), cycle([first, second])

        def error(loglik):
            def evaluate(some):
                return [next(workers).submit(loglik, it).result() for it in some]

            return errors_of([slopes(evaluate, point) for point in points]).max()

        assert error(own_model().loglik) < 1e-3, "the control"
        found = error(on_own_model)
    verdict(found > 0.01, f"slopes are off by up to {found:.2f} standard deviations of the score")
