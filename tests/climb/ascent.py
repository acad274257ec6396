"""One climb."""

from .trial import BOUNDED, tried

DRAWN_FIRST = 15
GAIN = 1.05


def climb(cluster, pool, aim, patience, start=None):
    """Yields each problem's genes and measures. It changes the best so far, until `patience` steps have not gained."""
    best, highest, steps, idle = start, 0, 0, 0
    while idle < patience:
        is_drawn = not start and (steps < DRAWN_FIRST or not best)
        genes = pool.drawn() if is_drawn else pool.changed(best) if steps else start
        seen = tried(cluster, genes, aim)
        yield genes, seen
        height = seen.get(aim, 0)
        steps, idle = steps + 1, 0 if height > GAIN * highest else idle + 1
        if height > highest:
            best, highest = genes, height


def is_over(seen):
    """Whether anything is outside its bound."""
    return not all(seen.get(name, 0) <= 1 for name in BOUNDED)
