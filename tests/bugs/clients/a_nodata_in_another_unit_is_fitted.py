"""After `xr.where` and a change of unit, a band has no marks, and its nodata is no longer a code. It is fitted.

A right client drops those cells, or refuses.
"""

import cholla
import rioxarray
import xarray
from _bands import stored, tiff
from _maps_common import accept_refusals, node, unless_refused
from verdict import verdict


def count(band):
    return cholla.Model(xarray.where(band < 0, 0, band / 100, keep_attrs=False).rename("red")).n


accept_refusals("'2.55' may be a code")
stored[:, 0, :5] = 255
with node() as folder:
    path = tiff(folder / "image.tif", stored[:1], 255)
    assert count(next(iter(cholla.read(path).values()))) == 175
    found = unless_refused(lambda: count(rioxarray.open_rasterio(path)))
verdict(found not in (None, 175), f"{found} of 175 cells")
