"""A layer of another image, or a thinned copy with other numbers, is given the scale and the nodata of a dataset's bands. A right client does not, or refuses (P83)."""

from _bands import compare, elevation, opened, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings, heights = Findings(), elevation % 4
with node() as folder:
    bands = opened(tiff(folder / "image.tif", stored, 0, 1e-4))
    other = opened(tiff(folder / "other.tif", stored * 0 + heights, None)).red
    for what, it in ("another image", bands.assign(dem=other)), ("a thinned copy", bands.assign(dem=bands.red.copy(data=heights)).thin(2)):
        compare(findings, what, it, "dem ~ 1", it)
verdict(findings.is_bug, findings.seen)
