has_program <- nzchar(Sys.which(Sys.getenv("CHOLLA_BIN", "cholla")))
if (has_program) cluster <- cholla_local(nodes = 3, threads = 1)

# More sites than a tile holds.
set.seed(1)
survey <- data.frame(x = runif(600), y = runif(600), height = rnorm(600), soil = gl(3, 1, 600, c("clay", "loam", "sand")))
field <- crossprod(chol(1.5 * exp(-as.matrix(dist(survey[1:2])) / 0.2) + diag(0.2, 600)), rnorm(600))
survey$value <- 3 + survey$height + (survey$soil == "sand") + drop(field)
