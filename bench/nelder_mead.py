"""Nelder and Mead's simplex search, turned inside out so that the caller evaluates."""


def search(start, step=0.3, flat=0.01, budget=150):
    """Yields lists of points and is sent their values, until the simplex is flat."""
    size = len(start)
    points = [start] + [[x + step * (i == j) for j, x in enumerate(start)] for i in range(size)]
    simplex = list(zip((yield points), points))
    spent = len(points)
    while spent < budget:
        simplex.sort()
        (low, best), (second, _), (high, worst) = simplex[0], simplex[-2], simplex[-1]
        if high - low < flat:
            return
        centre = [sum(axis) / size for axis in zip(*(point for _, point in simplex[:-1]))]
        mirrored = _between(centre, worst, -1)
        [value] = yield [mirrored]
        spent += 1
        if low <= value < second:
            simplex[-1] = (value, mirrored)
            continue
        other = _between(centre, worst, -2 if value < low else -0.5 if value < high else 0.5)
        [other_value] = yield [other]
        spent += 1
        if value < low or other_value < min(value, high):
            simplex[-1] = min((value, mirrored), (other_value, other))
            continue
        points = [_between(best, point, 0.5) for _, point in simplex[1:]]
        simplex[1:] = zip((yield points), points)
        spent += size


def _between(origin, target, share):
    return [a + share * (b - a) for a, b in zip(origin, target)]
