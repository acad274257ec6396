"""A band of bytes that is taken from its dataset has lost the mark of its empty cells, and their 255 was fitted.

A right client drops them, or refuses their code.
"""

import cholla
import rioxarray
from _bands import stored, tiff
from _maps_common import advised, node
from verdict import verdict

stored[1] %= 101
stored[0, 0, :5] = stored[1, 1, :7] = 255
with node() as folder:
    bands = rioxarray.open_rasterio(tiff(folder / "image.tif", stored, 255)).to_dataset("band")
    raster = bands[1].to_dataset(name="red").assign(cover=bands[2], whole=bands[1] % 50)

    def count(formula):
        def cells(**reading):
            return cholla.Model(raster, formula, **reading).n

        return advised(cells, "'255' may be a code", lambda: cells(missing=255))

    counts = [cholla.Model(raster, "whole ~ 1").n, count("red ~ 1"), count("whole ~ cover")]
verdict(counts != [180, 175, 173], f"{counts} cells, right 180, 175 and 173")
