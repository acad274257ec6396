# A raster was scaled twice, or its invalid cells fitted

**How it showed.** After `raw * raw.scale_factor - 273.15`, Python applied the scale again. After `.where()`, it fitted the cells outside the valid range. Found by a tester of the clients.

**Cause.** xarray carries a layer's attributes through arithmetic, and drops its encoding. The client believed the scale always, and the valid range only beside an encoding.

**Fix.** A scale is applied if the layer is stored as floats and untouched, or if its cells are still whole numbers that the scale would not leave whole. A layer that was computed on is refused if only some of its
cells are in its valid range. Either refusal says what to call, for nothing tells steps that leave the attributes true from steps that do not.

**Tests.** `tests/bugs/clients/a_raster_is_decoded_twice.py`.

**Found by a tester of the fix.** It missed an unpacked layer whose valid range is in the stored integers, an indicator of a packed layer, and floats that were scaled in place. These are now refused: the first by limits of 8 or 16 bits beside
fractions, the second by its cells of 0 and 1, and the third by comparing the cells with the file. The fix also refused layers that nothing used. A refusal now waits until the layer is read. Test: `tests/bugs/clients/a_packed_raster_is_misread_after_a_step.py`.

**Still open.** A layer that was scaled and rounded, or the difference of two packed layers, has whole cells, the same attributes and no encoding, just like a packed layer after `.where`. Refusing them all would refuse that common and sound use.
Limits of 32 or 64 bits are often written beside floats that were never packed. Axes near their origin are plausible in either unit. And a file that was written with a stale scale says so to every reader.
Expected to fail: `tests/bugs/clients/stale_attributes_of_a_raster_are_believed.py`.

Cost: some sound layers need `.drop_attrs(deep=False)`. A layer whose cells were scaled and then rounded cannot be told from a packed one, nor can invalid cells be found once every cell has left the range. A layer of floats that has a scale is read twice.
