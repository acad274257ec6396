# A raster was scaled twice, or its invalid cells fitted

**How it showed.** After `raw * raw.scale_factor - 273.15`, Python applied the scale again. After `.where()`, it fitted the cells outside the valid range. Found by a tester of the clients.

**Cause.** xarray carries a layer's attributes through arithmetic, and drops its encoding. The client believed the scale always, and the valid range only beside an encoding.

**Fix.** A scale is applied if the layer is stored as floats and untouched, or if its cells are still whole numbers that the scale would not leave whole. A layer that was computed on is refused if only some of its
cells are in its valid range. Either refusal says what to call, for nothing tells steps that leave the attributes true from steps that do not.

**Tests.** `tests/bugs/clients/a_raster_is_decoded_twice.py`.

Cost: some sound layers need `.drop_attrs(deep=False)`. A layer whose cells were scaled and then rounded cannot be told from a packed one, nor can invalid cells be found once every cell has left the range.
