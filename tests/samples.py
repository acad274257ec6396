"""Data and parameters for the tests that need some, and do not care which."""

import math
import random

POINT = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.05}
# Thousands of tiny tiles make an evaluation slow without making it large.
SLOW = {"precision": "double", "tile": 16}


def sites(n, seed=0):
    draw = random.Random(seed)
    points = [(draw.random(), draw.random()) for _ in range(n)]
    rows = (f"{x},{y},{math.sin(7 * x) * math.cos(5 * y) + draw.gauss(0, 0.3)}\n" for x, y in points)
    return ("x,y,value\n" + "".join(rows)).encode()


def point(step):
    return POINT | {"range": 0.05 + math.pi * step / 1000}
