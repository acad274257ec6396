# Lints the files that are named as arguments.
# `R CMD check` finds undefined names: lintr would look for them in one file alone.
naming <- lintr::object_name_linter(c("snake_case", "SNAKE_CASE", "symbols"))
linters <- lintr::linters_with_defaults(
  lintr::line_length_linter(120), object_name_linter = naming, object_usage_linter = NULL
)
found <- lapply(commandArgs(trailingOnly = TRUE), lintr::lint, linters = linters)
for (lints in found) print(lints)
quit(status = as.integer(sum(lengths(found)) > 0))
