# Variance that varies over the map

## The warning about uneven coverage

Errors at nearby rows are correlated, so a binomial test of coverage by region would warn about every smooth field. We cut the map into
regions of equally many rows and each region into eight parts, and compare the spread between regions with that between the parts of one
region: an analysis of variance, at a level of 1e-4 for each of three sizes of region. Rows of one held-out group or block count at one
place, so that they fall in one part. A difference must also matter: three points, for intervals of 95%.
