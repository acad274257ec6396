"""After `xr.where`, a band has no marks, and its nodata of 0 is fitted.

A right client drops those cells, or refuses. But an image whose zeros are measured gives the very same array.
"""

import cholla
import rioxarray
import xarray
from _bands import stored, tiff
from _maps_common import node, unless_refused
from verdict import verdict


def computed(nodata):
    band = rioxarray.open_rasterio(tiff(folder / f"{nodata}.tif", stored[:1], nodata))
    return xarray.where(band < 0, 0, band / 100, keep_attrs=False).rename("red")


stored[:, 0, :5] = 0
with node() as folder:
    holed, sound = computed(0), computed(None)
    assert holed.identical(sound) and holed.encoding == sound.encoding and cholla.Model(sound).n == 180
    found = unless_refused(lambda: cholla.Model(holed).n)
verdict(found not in (None, 175), f"{found} of 175 cells")
