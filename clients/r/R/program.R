# The `cholla` program: in CHOLLA_BIN, on the PATH, or where pip and cargo put it, which R's PATH often lacks.
find_program <- function() {
  named <- Sys.getenv("CHOLLA_BIN")
  folders <- c(Sys.getenv(c("VIRTUAL_ENV", "CONDA_PREFIX")), path.expand(c("~/.local", "~/.cargo")))
  found <- Sys.which(if (nzchar(named)) named else c("cholla", file.path(folders[nzchar(folders)], "bin", "cholla")))
  if (any(nzchar(found))) return(unname(found[nzchar(found)][1]))
  if (nzchar(named)) invalid("CHOLLA_BIN is ", named, ", which is not a program")
  invalid("the `cholla` program is missing: `pip install --user` a Cholla wheel, or set CHOLLA_BIN or CHOLLA_SERVER")
}

# Runs a command of the program, and has `read` read the file with what it printed.
with_output <- function(arguments, read) {
  file <- tempfile(fileext = ".csv")
  on.exit(unlink(file))
  done <- processx::run(find_program(), arguments, error_on_status = FALSE, stdout = file)
  if (done$status != 0) invalid(trimws(sub("^error: ", "", done$stderr)))
  read(file)
}
