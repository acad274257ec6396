"""Datasets and requests, chosen so that the judge can know every answer.

A request is one of a few shapes, scaled by a variance that nothing else uses. So every
answer differs from every other, yet one dense factorization a shape checks them all.
"""

import math
import random

# Range, smoothness, and the nugget as a share of the variance.
SHAPES = [(0.1, 0.5, 0.05), (0.2, 1.5, 0.1), (0.05, 0.8, 0.2)]
WIDE_TILE = 256
# A dataset too large for a dense reference lies along a strip, with this many sites to a unit of length.
# The name of its file ends so.
STRIP_FILE, STRIP_DENSITY = "strip.csv", 250
STRIP_SHAPES = [SHAPES[0], (0.07, 1.5, 0.1)]


def csv(sites, seed, scale=1, length=1):
    """A smooth field with noise. The last row repeats the first site, with another value."""
    rng = random.Random(seed)
    waves = [(rng.gauss(0, 12), rng.gauss(0, 12), rng.uniform(0, 6.3)) for _ in range(30)]
    waves += [(rng.gauss(0, 40), rng.gauss(0, 40), rng.uniform(0, 6.3)) for _ in range(10)]
    points = [(length * rng.random(), rng.random()) for _ in range(sites - 1)]
    rows = ["x,y,value"]
    for x, y in points + points[:1]:
        value = sum(math.cos(a * x + b * y + phase) for a, b, phase in waves) + rng.gauss(0, 1.2)
        rows.append(f"{x:.9f},{y:.9f},{scale * value:.6f}")
    return "\n".join(rows).encode() + b"\n"


def strip(sites, seed, scale=1):
    return csv(sites, seed, scale, length=sites / STRIP_DENSITY)


def panel(rows, seed):
    """Stations that measure at a dozen uneven times, with gaps, in no order. Only `bivariate` reads a row's kind."""
    rng = random.Random(seed)
    header, *stations = csv(rows // 10, seed).decode().splitlines()
    times = [round(day + rng.random(), 3) for day in range(12)]
    cells = [(*station.rsplit(",", 1), time) for station in stations[:-1] for time in times]
    lines = [f"{site},{float(level) + rng.gauss(0, 3):.6f},{time}" for site, level, time in rng.sample(cells, rows)]
    return "\n".join([f"{header},time,kind", *(f"{line},{rng.choice([1, 2])}" for line in lines)]).encode() + b"\n"


def parameters(rng, shapes=SHAPES):
    # A nugget of at least 0.5 keeps loglik far from zero, so `inaccurate` has no excuse.
    reach, smoothness, share = rng.choice(shapes)
    variance = rng.uniform(10, 30)
    return {"variance": variance, "range": reach, "smoothness": smoothness, "nugget": share * variance}


def ordinary(rng):
    request = {"parameters": parameters(rng)}
    dice = rng.random()
    if dice < 0.05:
        request["parameters"]["nugget"] = 0.0  # singular, because of the repeated site
    elif dice < 0.08:
        request["parameters"]["range"] = -1.0
    elif dice < 0.2:
        request["precision"] = "double"
    elif dice < 0.4:
        request.update(nodes=rng.choice([2, 3]), tile=64)
    return request


def wide(rng, nodes):
    """Spans the cluster and lasts, so that whichever node fails is in the middle of one."""
    return {
        "parameters": parameters(rng, SHAPES[:2]),
        "precision": rng.choice(["mixed", "double"]),
        "nodes": nodes,
        "tile": WIDE_TILE,
    }


def wide_multiscale(rng, nodes):
    """Spans the cluster too. Now and then it is singular, and must give way to the other method to say so."""
    request = {"parameters": parameters(rng, SHAPES[:2]), "method": "multiscale", "nodes": nodes}
    if rng.random() < 0.03:
        request["parameters"]["nugget"] = 0.0
    return request


def far_field(rng, nodes):
    """Asks for the product that only far larger datasets get by default."""
    return wide_multiscale(rng, nodes) | {"product": "far_field"}


def gradient(rng, nodes):
    return _inverted_model(rng) | _any_route(rng, nodes) | {"gradient": rng.choice([True, True, ["range", "nugget"]])}


def kriging(rng, nodes, new_sites):
    """Its result is a file."""
    places = rng.choice([{"predict_at": new_sites}, {"leave_one_out": True}])
    return _inverted_model(rng) | _any_route(rng, nodes) | places


def other_covariance(rng, nodes):
    first = parameters(rng, SHAPES[:1])
    second = {"variance2": first["variance"] / 2, "range2": 0.3, "smoothness2": 1.5}
    name, more = rng.choice([("anisotropic", {"angle": 30, "ratio": 0.4}), ("nested", second)])
    return {"covariance": name, "parameters": first | more} | _any_route(rng, nodes)


def along_the_strip(rng):
    """Further parameters and fields. Anisotropy orders the sites in another way."""
    return rng.choice([({}, {}), ({"angle": 30, "ratio": 0.4}, {"covariance": "anisotropic"})])


def network(rng, nodes):
    moving = parameters(rng) | {"time_range": 2}
    lasting = {f"{term}_variance": moving["variance"] / share for term, share in [("static", 2), ("effect", 4), ("drift", 8)]}
    name, more = rng.choice([("separable", {}), ("network", lasting | {"drift_range": 5})])
    route = rng.choice([{}, {"method": "kronecker", "nodes": rng.choice([2, nodes])}, {"nugget_by": "kind"}])
    if "nugget_by" in route:
        name, more = f"{name},bivariate", more | {"scale2": 2, "correlation": -0.6, "nugget2": moving["variance"] / 2}
    return {"covariance": name, "parameters": moving | more} | route | rng.choice([{}, {"mean": {"intercept": True}}])


def _inverted_model(rng):
    """Only two, since the judge needs a dense inverse of each."""
    if rng.random() < 0.5:
        return {"parameters": parameters(rng, SHAPES[1:2]), "mean": {"intercept": True}}
    return {"parameters": parameters(rng, SHAPES[2:])}


def _any_route(rng, nodes):
    routes = [{"method": "multiscale", "product": product} for product in ("far_field", "far_field", "every_entry")]
    return rng.choice([*routes, {"method": "cholesky"}]) | {"nodes": rng.choice([2, nodes, nodes])}


def analyst(rng):
    """Leaves the method and the gang to the cluster."""
    request = {"parameters": parameters(rng)}
    if rng.random() < 0.5:
        request["mean"] = {"intercept": True}
    return request


def stubborn(rng, known, sites):
    """Scales a saved evaluation until its log-likelihood is so near zero that multiscale may have to give way."""
    target, low, high = -(10 ** rng.uniform(-1.3, 0)), known["quadratic"] / sites, 1e6
    for _ in range(80):
        scale = math.sqrt(low * high)
        loglik = -(sites * math.log(2 * math.pi * scale) + known["logdet"] + known["quadratic"] / scale) / 2
        low, high = (scale, high) if loglik > target else (low, scale)
    scaled = {name: scale * known["parameters"][name] for name in ("variance", "nugget")}
    return {"parameters": known["parameters"] | scaled, "method": "multiscale", "nodes": rng.choice([1, 3])}


def quick(rng):
    """So weakly correlated that it overtakes a wide evaluation, which must not show."""
    return {"parameters": parameters(rng, [(0.002, 0.5, 0.1)]), "method": "cholesky", "nodes": 3}


def is_singular(parameters):
    return parameters["nugget"] == 0


def is_invalid(parameters):
    return parameters["range"] <= 0
