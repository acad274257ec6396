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
    choose <- function(some) {
      rows <- union(unlist(places[some], use.names = FALSE), others)
      choices_among(candidates[some], used[rows, , drop = FALSE], name, own)
    }
    # Each evaluation may search a large table, so the labels that are no bystanders are first tried together.
    chosen <- rep(NA_character_, length(candidates))
    together <- which(!names(candidates) %in% labels[others])
    if (length(together)) chosen[together] <- choose(together)
    chosen[is.na(chosen)] <- vapply(which(is.na(chosen)), choose, "")
    data[[name]] <- relabelled(data[[name]], names(candidates), chosen)
  }
  data
}

# The `data` as `nugget_by` sees it. Nuggets are numbered by their labels, so those do not follow the spelling that
# other formulas have `chosen` for what was `read`.
with_own_kinds <- function(marks, data, chosen, read, given) {
  is_respelt <- function(name) identical(data[[name]], chosen[[name]]) && !identical(read[[name]], chosen[[name]])
  respelt <- Filter(is_respelt, all.vars(marks[["nugget_by"]]))
  if (length(respelt)) data[respelt] <- with_spelling_of(marks["nugget_by"], read, given)[respelt]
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
  strings <- setdiff(c(strings, unlist(strsplit(grep("[|^$()]", strings, value = TRUE, perl = TRUE), "[|^$()]"))), "")
  of_strings <- levels[match_labels(strings, levels)]
  spellings <- c(strings, levels, written)
  of_spellings <- factor(c(of_strings, levels, labels), levels)
  lapply(split(spellings[!is.na(spellings)], of_spellings[!is.na(spellings)]), unique)
}

# All the text that some code or value holds or reaches, whatever it is for. Names that are `seen` are not looked up.
strings_in <- function(it, env, seen) {
  if (is.name(it)) {
    name <- setdiff(as.character(it), c("", seen))
    return(if (length(name)) strings_in(value_of(it, list(env = env)), env, c(seen, name)))
  }
  if (length(column <- named_column(it, env, seen))) return(own_strings(column))
  if (is_own_function(it)) return(strings_in(list(as.list(formals(it)), body(it)), environment(it), seen))
  if (is.call(it) || is.list(it)) {
    return(unique(c(own_strings(it), unlist(lapply(as.list(unclass(it)), strings_in, env, seen), use.names = FALSE))))
  }
  if (is.environment(it)) ls(it) else if (is.atomic(it)) own_strings(it)
}

# The column that some `code` names as `table$column`, if it does. The rest of that table is then out of reach.
named_column <- function(code, env, seen) {
  if (!is_call_to(code, "$") || !is.name(code[[2]]) || as.character(code[[2]]) %in% seen) return(NULL)
  column <- value_of(code, list(env = env))
  if (is.atomic(column)) column
}

own_strings <- function(it) {
  all <- c(list(unclass(it), levels(it), names(it), attr(it, "row.names")), attr(it, "dimnames"))
  unlist(Filter(is.character, all), use.names = FALSE)
}

# For each label, the one of its `candidates` that the `expressions` know, judged on some `rows`. Those have the first.
# Several labels are respelt at once. They get NA where one may have spoilt the trial of another.
choices_among <- function(candidates, rows, name, expressions) {
  labels <- names(candidates)
  count <- length(labels)
  # A column for each trial, in which a label that has run out of spellings has its first again.
  spellings <- do.call(cbind, lapply(seq_len(max(lengths(candidates))), function(nth) {
    vapply(candidates, function(it) it[if (nth > length(it)) 1 else nth], "", USE.NAMES = FALSE)
  }))
  owners <- match(as.character(rows[[name]]), spellings[, 1])
  has_failed <- FALSE
  values <- function(spelling) {
    rows[[name]] <- relabelled(rows[[name]], spellings[, 1], spelling)
    found <- lapply(expressions, function(it) flattened_value(value_of(it$call, list(data = rows, env = it$env))))
    has_failed <<- has_failed || !all(lengths(found))
    found
  }
  # These two have a row for each label, and a column for each expression.
  differ <- function(one, other) matrix(mapply(differing_labels, one, other, MoreArgs = list(owners, count)), count)
  are_known <- function(found, spelling) {
    differ(found, lapply(of_stranger, handed_on, spelling[owners])) & rep(lengths(found) > 0, each = count)
  }
  in_any <- function(of_expressions) rowSums(of_expressions) > 0
  of_stranger <- values(rep(STRANGER, count))
  trials <- lapply(seq_len(ncol(spellings)), function(nth) {
    spelling <- spellings[, nth]
    found <- values(spelling)
    known <- are_known(found, spelling)
    # The blank in startsWith(kind, "urban ") is there to leave out the label `urban`.
    is_padded <- spelling != labels & spelling != trimws(spelling)
    holds_within <- function(longer) in_any(known & !differ(found, values(ifelse(is_padded, longer, spelling))))
    is_part <- is_padded
    if (any(is_padded)) {
      is_part <- is_padded & (holds_within(paste0(spelling, STRANGER)) | holds_within(paste0(STRANGER, spelling)))
    }
    list(found = found, known = known & !is_part, is_part = is_part)
  })
  if (count > 1 && has_failed) return(rep(NA_character_, count))
  clashes <- function(other, trial) other$known & differ(trial$found, other$found)
  by_trial <- function(judge) matrix(vapply(trials, judge, logical(count)), count)
  is_known <- by_trial(function(it) in_any(it$known))
  serves <- is_known & !by_trial(function(it) in_any(Reduce(`|`, lapply(trials, clashes, it))))
  serves <- serves | !in_any(is_known) & !by_trial(function(it) it$is_part)
  if (count == 1 && !any(serves)) {
    first <- which.max(is_known)
    apart <- lapply(trials, clashes, trials[[first]])
    other <- Position(any, apart)
    invalid(
      '"', spellings[first], '" and "', spellings[other], '" are one label of `', name,
      "` if the spelling is ignored, but `", deparse1(expressions[[which.max(apart[[other]])]]$call),
      '` tells them apart; write them alike, or say reading = list(spelling = "keep")'
    )
  }
  best <- cbind(seq_len(count), max.col(serves, "first"))
  # Another spelling may change the order of levels.
  of_labels <- values(labels)
  is_needed <- by_trial(function(it) in_any(differ(it$found, of_labels)))[best]
  replace(ifelse(is_needed, spellings[best], labels), !in_any(serves), NA)
}

# What an expression has `found`, as a plain vector.
flattened_value <- function(found) {
  if (is.factor(found)) as.character(found) else unlist(unclass(found), use.names = FALSE)
}

# Whether two such vectors differ in the rows of each of `count` labels. `owners` gives each row's. A vector from
# outside the data may have lent them another length.
differing_labels <- function(one, other, owners, count) {
  if (length(one) != length(other) || !is.atomic(one) || !is.atomic(other)) return(rep(!identical(one, other), count))
  differs <- one != other
  if (is.double(one) && is.double(other)) differs <- differs & abs(one - other) > 1e-10 * pmin(abs(one), abs(other))
  tabulate(rep_len(owners, length(one))[which(differs | is.na(one) != is.na(other))], count) > 0
}

# The `cells` that the stranger gave, with each row's own spelling in its place. An expression that hands a label on
# does not know it for that.
handed_on <- function(cells, spellings) {
  if (!is.character(cells)) return(cells)
  spellings <- rep_len(spellings, length(cells))
  for (own in split(seq_along(cells), replace(spellings, !grepl(STRANGER, cells, fixed = TRUE), NA))) {
    cells[own] <- gsub(STRANGER, spellings[own[1]], cells[own], fixed = TRUE)
  }
  cells
}
