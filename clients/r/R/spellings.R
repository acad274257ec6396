# Which spelling of a label a formula gets to see, under `spelling = "ignore"`.
# The candidates are the label's spellings in the table, and those that the formula can reach. An expression *knows* one
# if it treats that otherwise than a text which means nothing. The label gets a spelling that is known, and is refused
# if known ones give different values. Python's spellings.py does the same.

STRANGER <- "~?~"
# A label is tried beside a row of each of so many others, since an expression may compare its rows.
BYSTANDERS <- 20

# The `data` that was read from what was `given`, with one spelling of each label. Those that a fit has `learnt` stay.
with_spelling_of <- function(formulas, data, given, learnt = NULL) {
  if (!identical(session$reader$options[["spelling"]], "ignore")) return(data)
  expressions <- unlist(lapply(formulas, expressions_of, data), recursive = FALSE)
  for (name in names(Filter(function(it) (is.character(it) || is.factor(it)) && !is_unread(it), data))) {
    own <- Filter(function(it) name %in% all.vars(it$call), expressions)
    open <- setdiff(as.character(data[[name]]), c(NA, as.character(learnt[[name]])))
    if (!length(own) || !length(open)) next
    # A frame's text has not been given the spelling of its first row yet.
    merged <- read_labels(data.frame(label = open), "label", "ignore")
    merged <- ifelse(is.na(merged), open, merged)
    data[[name]] <- relabelled(data[[name]], open, merged)
    labels <- as.character(data[[name]])
    written <- read_labels(given, name, "keep", of_new_sites = !is.null(learnt))
    candidates <- candidates_of(unique(merged), labels, written, own, names(data))
    candidates <- candidates[lengths(candidates) > 1]
    places <- split(seq_along(labels), factor(labels, names(candidates)))
    others <- utils::head(which(!duplicated(labels) & !is.na(labels)), BYSTANDERS)
    used <- data[intersect(names(data), unlist(lapply(own, function(it) all.vars(it$call))))]
    # An expression may fail unless the bystanders too are spelt as it expects.
    used[[name]] <- relabelled(used[[name]], names(candidates), vapply(candidates, `[`, "", 1))
    choose <- function(label, spellings, rows) {
      choice_among(spellings, label, used[union(rows, others), , drop = FALSE], name, own)
    }
    chosen <- unlist(Map(choose, names(candidates), candidates, places))
    data[[name]] <- relabelled(data[[name]], names(candidates), chosen)
  }
  data
}

# The calls that a `formula` works out, each with where it finds what is no column.
expressions_of <- function(formula, data) {
  lapply(Filter(is.call, variables_in(formula, data)), function(call) list(call = call, env = environment(formula)))
}

# A column's labels as text, under this option for their `spelling`. Its gaps have been judged already.
read_labels <- function(data, name, spelling, ...) {
  options <- list(spelling = spelling, missing = I("none"))
  use_reader(session$reader$cluster, replace(session$reader$options, names(options), options))
  wanted <- stats::setNames(list(list(uses = "factor")), name)
  read_columns(data, wanted, ..., finish = function(column, ...) as.character(column))[[name]]
}

relabelled <- function(column, old, new) {
  labels <- if (is.factor(column)) levels(column) else as.character(column)
  places <- match(labels, old)
  labels[!is.na(places)] <- new[stats::na.omit(places)]
  if (is.factor(column)) levels(column) <- labels else column[] <- labels
  column
}

# The spellings of each of the `levels`, from the most to the least preferred. The rows have these `labels`, and were
# `written` so.
candidates_of <- function(levels, labels, written, expressions, columns) {
  strings <- as.character(unlist(lapply(expressions, function(it) strings_in(it$call, it$env, columns))))
  # A string may be a pattern that names several labels.
  strings <- unique(strings[!is.na(strings) & validUTF8(strings)])
  strings <- setdiff(c(strings, unlist(strsplit(strings, "[|^$()]"))), "")
  of_strings <- levels[match_labels(strings, levels)]
  spellings <- split(c(strings, levels, written), factor(c(of_strings, levels, labels), levels))
  lapply(spellings, setdiff, NA)
}

# All the text that some code or value holds or reaches, whatever it is for. Names that are `seen` are not looked up.
strings_in <- function(it, env, seen) {
  if (is.name(it)) {
    name <- setdiff(as.character(it), c("", seen))
    return(if (length(name)) strings_in(value_of(it, list(env = env)), env, c(seen, name)))
  }
  if (is_own_function(it)) return(strings_in(list(as.list(formals(it)), body(it)), environment(it), seen))
  if (is.call(it) || is.list(it)) {
    return(unique(c(own_strings(it), unlist(lapply(as.list(unclass(it)), strings_in, env, seen), use.names = FALSE))))
  }
  if (is.environment(it)) ls(it) else if (is.atomic(it)) own_strings(it)
}

own_strings <- function(it) {
  all <- c(list(unclass(it), levels(it), names(it), attr(it, "row.names")), attr(it, "dimnames"))
  unlist(Filter(is.character, all), use.names = FALSE)
}

# The one of a `label`'s `spellings` that the `expressions` know, judged on some `rows`. Those have the first.
choice_among <- function(spellings, label, rows, name, expressions) {
  first <- spellings[1]
  is_own <- as.character(rows[[name]]) == first
  values <- function(spelling) {
    rows[[name]] <- relabelled(rows[[name]], first, spelling)
    lapply(expressions, function(it) own_cells(value_of(it$call, list(data = rows, env = it$env)), is_own))
  }
  of_stranger <- values(STRANGER)
  are_known <- function(found, spelling) {
    # An expression that hands a label on does not know it for that.
    handed_on <- function(it) if (is.character(it)) gsub(STRANGER, spelling, it, fixed = TRUE) else it
    lengths(found) > 0 & !mapply(are_equal, found, lapply(of_stranger, handed_on))
  }
  # The blank in startsWith(kind, "urban ") is there to leave out the label `urban`.
  is_part <- function(spelling) {
    if (spelling == trimws(spelling)) return(FALSE)
    own <- values(spelling)
    longer <- lapply(c(paste0(spelling, STRANGER), paste0(STRANGER, spelling)), values)
    any(vapply(longer, function(it) any(are_known(own, spelling) & mapply(are_equal, own, it)), NA))
  }
  spellings <- Filter(function(it) it == label || !is_part(it), spellings)
  found <- sapply(spellings, values, simplify = FALSE)
  known <- Filter(any, Map(are_known, found, spellings))
  if (!length(known)) return(spellings[1])
  clashes <- function(spelling) {
    differs <- function(other, is_known) is_known & !mapply(are_equal, found[[spelling]], found[[other]])
    Filter(any, Map(differs, names(known), known))
  }
  best <- Find(function(it) !length(clashes(it)), names(known))
  if (is.null(best)) {
    apart <- clashes(names(known)[1])
    invalid(
      '"', names(known)[1], '" and "', names(apart)[1], '" are one label of `', name, "` if the spelling is ignored, ",
      "but `", deparse1(expressions[apart[[1]]][[1]]$call), "` tells them apart; write them alike, or say ",
      'reading = list(spelling = "keep")'
    )
  }
  # Another spelling may change the order of levels and of nuggets.
  if (all(mapply(are_equal, found[[best]], found[[label]]))) label else best
}

# What an expression has `found` for the rows of one label, as a plain vector. A vector from outside the data may have
# lent it another length.
own_cells <- function(found, is_own) {
  if (is.factor(found)) found <- as.character(found)
  unlist(unclass(found)[rep_len(is_own, length(found))], use.names = FALSE)
}
