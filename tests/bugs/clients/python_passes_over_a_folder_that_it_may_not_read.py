"""If a subfolder cannot be listed, Python leaves out its files without a word, and answers for the other half of the
rows.

A right client refuses the folder.
"""

import os

import cholla
from _maps_common import advised, agrees
from _thirty_rows import POINT, ROWS, scene, text, write
from verdict import verdict


def evaluate():
    return float(cholla.Model("data", "value ~ 0").loglik(POINT))


def with_subfolder_of(mode):
    """Root may list any folder, so it gives up its rights meanwhile."""
    me = os.geteuid()
    os.chmod("data/2024", mode)
    os.seteuid(me or 65534)
    try:
        return advised(evaluate, "data/2024: Permission denied", lambda: None)
    finally:
        os.seteuid(me)
        os.chmod("data/2024", 0o755)


os.umask(0o022)
with scene():
    os.chmod("..", 0o755)
    write("data/2023.csv", text(ROWS[:15]))
    write("data/2024/01.csv", text(ROWS[15:]))
    right = evaluate()
    assert agrees(with_subfolder_of(0o755), right)
    found = with_subfolder_of(0)

verdict(found is not None, f"with a closed subfolder: {found or 'refused'}; all the rows give {right}")
