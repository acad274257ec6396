# Cell numbers beside other names for degrees give a flat map

**Found** independently, by testing the clients and files.

**How it showed.** A grid with `XLONG` and `XLAT` gave a flat map.

**Cause.** Layers of degrees were sought under two pairs of names, and else the axes were used.

**Fix.** CF's `units` and `standard_name` mark them too, also where each varies along one axis. Where none is found, axes that only count the cells are refused.

**Test.** `tests/bugs/clients/cell_numbers_beside_other_names_for_degrees_give_a_flat_map.py`.
