# More files and formulas that the clients misread in silence

Found by testers of the clients. Each test is in `tests/bugs/clients`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A model in degrees was kriged at a raster's cell numbers, or at its km | Axes without a system were taken to be in the model's | The cells' own `lon` and `lat` place them, or deny their axes for a projected model. Lengths are refused for degrees | `cell_numbers_are_taken_for_degrees` |
| Data in km and new cells in m gave a flat map | Units were compared only with a `crs` | A model keeps its raster's unit | `axes_in_km_and_in_m_are_mixed` |
| A plot in metres was fitted in degrees | A GeoPackage without a system has a placeholder that is geographic | That is no system | `a_geopackage_without_a_system_is_in_degrees` |
| R put cells in km 100 m off | It gave the system its unit by a PROJ string, which has no datum | It edits the axes of the full description | `r_loses_the_datum_of_axes_in_km` |
| A packed file had another log-likelihood in Python than in R | It was unpacked in single precision | Files are unpacked in double | `a_raster_is_unpacked_in_single_precision` |
| Empty NetCDF cells were fitted | Marks of another precision, `_Unsigned` limits and 64-bit defaults were overlooked | They are compared as the cells are | `oddly_marked_cells_are_fitted` |
| `observed - forecast ~ 1` fitted `observed`, and R's `coords = ~ . - value` kept the value | Both were read by the algebra of terms | Python asks for `I()`. R drops what is taken out | `arithmetic_on_the_left_is_dropped` |
| Labels beside a `MultiIndex` were scrambled, or raised | The levels' number and names were ignored | Levels are matched by name | `labels_beside_a_multiindex_are_scrambled` |
| Groups and regions in a raster's shape were scrambled | Arrays were read by position | Their layout is checked, and a doubtful one is refused | `labels_in_a_rasters_shape_are_scrambled` |
| R took km for metres once a raster had been given a system, and wrote maps without the model's | The file's unit counted only without a system | It counts while the cells have not moved. Maps get the system | `r_takes_km_for_the_metres_of_a_new_system` |
| An array's covariates `temp.max` and `temp` were swapped | One name was found within the other | Longer names are hidden first | `columns_of_covariates_are_swapped` |
| R moved the cells of a Gaussian grid by 3 km. Python fitted cells under a mask band | R allowed 1% of a cell. rioxarray reads a mask only if asked | R allows 0.1%, or rounding. Python reads the mask from the file | `uneven_or_masked_cells_are_misread` |
| R predicted an hour off at moments that `format()` had written | Text is in UTC, and the data was in Berlin | A frame's text without a zone is refused if that matters | `r_reads_zoneless_text_as_utc` |
| `cholla fits export` printed part of a history | In HTTP/1.0 an answer that is cut short looks whole | It needs a row for each evaluation that had ended, or asks again | `an_export_is_cut_short_by_a_proxy` |

Cost: one more request for an export. A Python fit of a raster that states a unit and no system is saved with that unit, and earlier versions cannot load it.
