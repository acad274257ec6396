"""After `xr.where`, a band has no marks, and its nodata of 0 is fitted.

An image whose zeros are measured gives the very same array, so this is a limit (promises.md). Its remedy must work: if
`cholla.read` opens the image, those cells stay empty.
"""

import cholla
import rioxarray
import xarray
from _bands import stored, tiff
from _maps_common import node
from verdict import verdict


def computed(nodata, read=rioxarray.open_rasterio):
    band = read(tiff(folder / f"{nodata}.tif", stored[:1], nodata))
    return xarray.where(band < 0, 0, band / 100, keep_attrs=False).rename("red")


stored[:, 0, :5] = 0
with node() as folder:
    holed, sound = computed(0), computed(None)
    assert holed.identical(sound) and holed.encoding == sound.encoding and cholla.Model(sound).n == 180
    found = [cholla.Model(computed(it, lambda path: next(iter(cholla.read(path).values())))).n for it in (0, None)]
verdict(found != [175, 180], f"{found} cells, for 175 and 180")
