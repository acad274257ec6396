# Python could not tell a dataset's bands from the layers that were added to it

**How it showed.** Found by testers of the clients in turn. `to_dataset("band")` had its empty cells fitted. Once that was mended, a layer that the user had added lost its zeros, or its cells at 255 m.
Once that was mended, a band that had been masked had its nodata fitted again.

**Cause.** xarray moves the bands' nodata and scale to the dataset. A masked band and an added layer then look alike, and we guessed.

**Fix** (`_inherited`). We tried comparing each layer with the image's file, and taking it for the user's own if it was no band. A fourth tester broke that with clipped bands, and with bands stacked from several files.
So there is no guess now. A layer gets the nodata and the scale if its own file has those, and all its numbers (a fifth tester gave it another image's layer). Any other layer is refused if there is a scale, or if it holds a nodata below 9,999.

**Still open,** and expected to fail. A band that has left its dataset, has an attribute or was reprojected gets no nodata (`a_band_taken_from_its_dataset_has_its_nodata_fitted`). Reading it from the file would
overrule a user who has removed a wrong nodata on purpose, and was not tried. Sound added layers are refused, since they look like bands that were computed on (`added_layers_are_refused_without_their_bands`).

An added layer's own -9999 is dropped if that is the bands' nodata. The first of those cases shows that too. [Later finds](stale-marks.md) were in bands that were masked, saved, marked or reprojected.

**Tests.** In `tests/bugs/clients`: `an_added_layer_gets_the_bands_nodata`, `an_added_layer_loses_cells_like_the_nodata`, `a_masked_band_has_its_nodata_fitted`, `another_images_layer_gets_the_bands_scale`, `stacked_bands_are_scaled_unlike` and `clipped_bands_have_their_nodata_fitted`.

Cost: those refusals, which are new. The image is read again for each layer that has a scale or a cell at the nodata.
