"""Under `--decimal comma`, a cell `8,589` among decimal points is never 8589."""

from _read_by_all import shell_refuses
from _thirty_rows import FLAGS, ROWS, loglik, scene, text, write
from verdict import verdict

with scene():
    rows = [[x + 1e-5, y + 1e-5, round(value, 2)] for x, y, value in ROWS]
    write("data.csv", text([*rows, [1.5, 2.5, '"8,589"']]))
    assert loglik("data.csv", "--decimal=point")
    is_refused = shell_refuses("is in doubt", "loglik", "data.csv", *FLAGS, "--decimal=comma")
verdict(not is_refused, f"it is refused: {is_refused}")
