# A raster was scaled twice, or its invalid cells fitted

**How it showed.** After `raw * raw.scale_factor - 273.15`, Python applied the scale again. After `.where()`, it fitted the cells outside the valid range. Found by a tester of the clients.

**Cause.** xarray carries a layer's attributes through arithmetic, and drops its encoding. The client believed the scale always, and the valid range only beside an encoding.

**Fix.** A scale is applied if the layer is stored as floats and untouched, or if its cells are still whole numbers that the scale would not leave whole. A layer that was computed on is refused if only some of its
cells are in its valid range. Either refusal says what to call, for nothing tells steps that leave the attributes true from steps that do not.

**Tests.** `tests/bugs/clients/a_raster_is_decoded_twice.py`.

**Found by a tester of the fix.** It missed an unpacked layer whose valid range is in the stored integers, an indicator of a packed layer, and floats that were scaled in place. These are now refused: the first by limits of 8 or 16 bits beside
fractions, the second by its cells of 0 and 1, and the third by comparing the cells with the file. The fix also refused layers that nothing used. A refusal now waits until the layer is read. Test: `tests/bugs/clients/a_packed_raster_is_misread_after_a_step.py`.

**The rule now.** Those guesses still believed a layer that was scaled and rounded, and a difference of packed layers. Both look just like a packed layer after `.where`. So we no longer guess, and ask the file.

- A scale is applied only to a layer that has its encoding, and whose cells are the file's if they are on its grid. Any other is refused, with the advice to open it with `mask_and_scale=True`.
- A unit of the axes that is not their system's is believed only of axes that have their encoding, or that lie in the system's area of use in that unit alone.
- For a valid range, the layer's coordinates still name its NetCDF file. The layer is refused if one of its cells may be made from a cell that is invalid there. The file also has the scale of the limits, so sound layers
  that were masked or coarsened are no longer refused. Without a file, all the cells had to be in the range.
  This and the rule for axes were [corrected later](sound-rasters-refused.md), as was the advice.

A `grid_mapping` of `none` now names no variable. A file that was written with a stale scale says so to every reader, and is read as it says.
Tests, in `tests/bugs/clients`: `stale_attributes_of_a_raster_are_believed` and `sound_rasters_are_refused`.

**Still open.** Invalid cells that arithmetic has moved into the valid range are fitted, if their file is gone, is too large to read again, or is not the one that the coordinates name. Without a file such a layer looks like any sound one,
and refusing those would refuse every layer with a valid range that comes from another store. Expected to fail: `tests/bugs/clients/invalid_cells_are_fitted_without_their_file.py`.

Cost: some sound layers are refused: a packed one after `.where`, and axes in km that were built by hand for a system in metres, such as a polar one, that fits either unit. A layer that has a scale, or was computed on and has a valid range, is read twice.
