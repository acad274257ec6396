"""A column has ordered classes that are numbers, as `pd.cut(height, bins, labels=[1, 2, 3])` gives, and the formula
asks for `band > 1`. The model fits, predicts and is saved without a word, but `cholla.load` refuses the file for
good.

The cause: `saving.load` rebuilds `numbered_factors` without their order. A right program loads what it has saved,
and predicts as before. In the control the classes are text.
"""

import json
import zipfile

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, node, survey
from verdict import verdict

table = survey(100).assign(height=np.linspace(1, 99, 100))


def after_loading(labels, folder):
    rows = table.assign(band=pd.cut(table["height"], [0, 30, 60, 100], labels=labels))
    fit = cholla.Model(rows, f"value ~ I(band > {labels[0]!r})").fit(fixed=PARAMETERS)
    fit.save(folder / "fit.zip")
    # Earlier releases did not save which factors have an order.
    with zipfile.ZipFile(folder / "fit.zip") as new, zipfile.ZipFile(folder / "old.zip", "w") as old:
        described = {key: it for key, it in json.loads(new.read("fit.json")).items() if key != "ordered_factors"}
        for name in new.namelist():
            old.writestr(name, json.dumps(described) if name == "fit.json" else new.read(name))
    try:
        loaded = [cholla.load(folder / name).predict(rows).mean for name in ("fit.zip", "old.zip")]
        return np.abs(np.array(loaded) - np.array(fit.predict(rows).mean)).max()
    except cholla.InvalidInput as refusal:
        return str(refusal)


with node() as folder:
    assert after_loading(["low", "mid", "high"], folder) < 1e-9, "the control"
    found = after_loading([1, 2, 3], folder)
verdict(isinstance(found, str) or found > 1e-9, f"after loading: {found}")
