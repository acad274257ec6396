test_that("a seq that is given out twice, as after a restore, is not taken for two answers", {
  stubs <- list(request = function(...) list(seq = 0, state = "saved"), cancel = function(...) NULL)
  environment(run_series) <- list2env(stubs, parent = environment(run_series))
  expect_error(run_series(NULL, "series", list(list(), list()), 2), class = "cholla_unavailable")
})
