"""What describes a problem, and how a climb changes it."""

TERMS = [
    *["", "", "w", "w h", "x y", "w x y", "x y w", "x y xx xy yy", "w x y xx xy yy", "w near", "w smooth", "level"],
    *["w level", "dummy w", "h time", "w x h", "w x y h", "w x y xx xy yy h", "w smooth h", "w level h", "w time h"],
]
# A choice that is listed twice is drawn twice as often.
CHOICES = {
    "rows": [6, 9, 12, 16, 20, 24, 32, 48],
    "smoothness": [0.5, 1.5, 1.5, 2.5, 2.5, 3.5, 5.5, 0.3, 1.2, 2.7],
    "terms": TERMS,
    "layout": ["square", "square", "clusters", "lattice", "line", "repeats", "pairs", "pairs"],
    "pairs": [1, 2, 3, 5],
    "leaves_out": [0, 0, 1],  # 1 leaves out each row, and 2 each site
    "visits": [3, 3, 8, 24],
    "epoch": [0, 0, 1.7e9],
    "uneven": [0, 1],
    "shift": [0, 0, 0.1, -0.1, 1e3],
    "bivariate": [0, 0, 0, 1],
    "angle": [37.0, 90.0, 1e-9, 179.9],
    "space": ["unit", "unit", "utm", "sphere"],
    "covariance": ["matern"] * 5 + ["nested", "anisotropic", "spacetime", "separable", "network"],
    "method": [None] * 4 + ["multiscale"],
    "mean": [1, 1, 1, 1, 0],
    "reml": [0, 1],
    "effects": [0, 0, 0, 2, 3, 6],
    "slopes": [0, 0, 0, 0, 1],
    "scale": [0, 0, 0, 0, 1],
    "kinds": [0, 0, 0, 1],
    "noise": [0, 0, 0, 1],
    "log": [0, 0, 0, 0, 1],
    "replicates": [1, 1, 1, 2],
    "no_nugget": [0, 0, 0, 0, 1],
    "no_slope": [0, 0, 0, 1],
    "derivatives": [1, 2, 2, 3],
}
# The least and the most power of ten.
POWERS = {
    "range": (-1.5, 2.5),
    "nugget": (-16, 0),
    "effect": (-4, 4),
    "slope": (-4, 3),
    "second": (-8, 2),
    "contrast": (0, 12),
    "near": (-7.5, -1),
    "unit": (-3, 3),
    "column": (-25, 25),
    "trend": (-2, 9),
    "misfit": (-1, 1),
    "lag": (-1, 4),
    "cluster": (-7, -1),
    "steep": (-1, 0.7),
    "reach": (-5, 1),
    "confounded": (-2, 1.5),
    "ratio": (-5, 0),
    "apart": (-14, 0),
    "scale2": (-9, 9),
}
CHANGED = 0.25


class Pool:
    """Draws genes. Any of them may be `given` other choices, or other ends."""

    def __init__(self, rng, **given):
        self.rng = rng
        self.choices = {name: given.get(name, some) for name, some in CHOICES.items()}
        self.powers = {name: given.get(name, ends) for name, ends in POWERS.items()}

    def drawn(self):
        genes = {name: self.rng.choice(some) for name, some in self.choices.items()}
        genes |= {name: round(self.rng.uniform(*ends), 2) for name, ends in self.powers.items()}
        return genes | {"seed": self.rng.randrange(10**6)}

    def changed(self, genes):
        rng, fresh, genes = self.rng, self.drawn(), dict(genes)
        genes |= {name: fresh[name] for name in self.choices if rng.random() < CHANGED / 3}
        for name, (least, most) in self.powers.items():
            if rng.random() < CHANGED:
                genes[name] = round(min(max(genes[name] + rng.gauss(0, (most - least) / 10), least), most), 2)
        return genes | ({"seed": fresh["seed"]} if rng.random() < CHANGED else {})
