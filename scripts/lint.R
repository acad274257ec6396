# Lints the files that are named as arguments.
# `R CMD check` finds undefined names: lintr would look for them in one file alone.
linters <- lintr::linters_with_defaults(lintr::line_length_linter(120), object_usage_linter = NULL)
found <- lapply(commandArgs(trailingOnly = TRUE), lintr::lint, linters = linters)
for (lints in found) print(lints)
quit(status = as.integer(sum(lengths(found)) > 0))
