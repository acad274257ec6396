# A false name or type was believed against the numbers

**Found** by independent testing of the clients; a review of the tests found that their expected failures had been dropped.

**How it showed.** A column `x` of northings mirrored a map. A valid range of the stored type, meant in true units, emptied most cells.

**Cause.** Neither statement was compared with the numbers.

**Fix.** A geometry is refused if it is further from the data than that is wide, and would meet it if swapped. That needs only the sites, so it holds for earlier fits too. Limits are in doubt if they empty most cells, of over 16 different values, and would empty none as true ones. Eastings and northings of like sizes, and limits that empty fewer cells, give no such sign. No fix can exist for the former, so the manual states it as a limit: its case has a sound survey of the mirrored field, which is the very same table and needs the other map.

**Test.** `tests/bugs/clients/a_northing_first_under_another_name_mirrors_a_map.py`, `tests/bugs/clients/limits_of_the_stored_type_in_true_units_drop_sound_cells.py`, `tests/bugs/clients/swapped_coordinates_of_like_sizes_mirror_a_map.py`.
