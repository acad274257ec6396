"""`--crs` takes projected systems and refuses those in degrees, whatever their codes."""

from _thirty_rows import FLAGS, ROWS, run, scene, text, write
from verdict import verdict


def is_taken(code):
    return run("predict", "data.csv", *FLAGS, "--grid=4", "--out=map.tif", f"--crs=EPSG:{code}").returncode == 0


with scene():
    write("data.csv", text(ROWS))
    assert is_taken(25832) and not is_taken(4258)
    refused, taken = (
        [code for code in (4647, 4839) if not is_taken(code)],
        [code for code in (7844, 6318) if is_taken(code)],
    )

verdict(bool(refused or taken), f"systems in metres that are refused: {refused}; in degrees that are taken: {taken}")
