# A new site passes for units or for an empty row

**Found** by trying inputs like those of the cases that independent testing had found.

**How it showed.** A first new site `tbd,tbd,Depot` vanished, and so did one that pandas had written as `,`. The predictions below moved up by a row.

**Cause.** Both were passed over as they would be in data, where nothing depends on the count of rows.

**Fix.** In new sites, such a line is refused. A row of units must then have a unit of length or angle, and an empty row is passed over only if sites have other cells, such as names. All three doors count the lines that they pass over.

**Test.** `tests/bugs/clients/a_new_site_passes_for_units_or_an_empty_row.py`.
