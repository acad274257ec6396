library(testthat)
library(cholla)

test_check("cholla")
