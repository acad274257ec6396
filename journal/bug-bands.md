# Python could not tell a dataset's bands from the layers that were added to it

**How it showed.** Found by three testers of the clients in turn. `to_dataset("band")` had its empty cells fitted. Once that was mended, a layer that the user had added lost its zeros, or its cells at 255 m.
Once that was mended, a band that had been masked had its nodata fitted again.

**Cause.** xarray moves the bands' nodata and scale to the dataset. A masked band and an added layer then look alike, and we guessed.

**Fix** (`_inherited`). A layer is compared with the file of an untouched band. If it equals one of that file's bands wherever it has a number, it is a band. If it has the nodata only where bands have it, it is refused.
Otherwise it is the user's own. With no file to go by, a scale is refused, and so is a nodata below 9,999 that occurs in the layer.

**Still open,** and expected to fail. A band that has left its dataset, has an attribute or was reprojected gets no nodata (`a_band_taken_from_its_dataset_has_its_nodata_fitted`). Reading it from the file would
overrule a user who has removed a wrong nodata on purpose, and was not tried. Added layers are refused once the bands are left out, which looks like a step on the whole (`added_layers_are_refused_without_their_bands`).

**Tests.** In `tests/bugs/clients`: `an_added_layer_gets_the_bands_nodata`, `an_added_layer_loses_cells_like_the_nodata` and `a_masked_band_has_its_nodata_fitted`.

Cost: those refusals, which are new. The image is read again for each layer that has a scale or a cell at the nodata.
