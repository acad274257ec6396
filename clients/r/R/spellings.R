# Which spelling of a label a formula gets to see, under `spelling = "ignore"`.
# The candidates are the label's spellings in the table, and those that the formula can reach. An expression *knows* one
# if it treats that otherwise than a text which means nothing. The label gets a spelling that is known, and is refused
# if known ones give different values.
# Another column may hide what an expression makes of a label, so its parts that read only one column are asked too.
# Columns that are compared with each other count as one *group*, whose labels are stacked.
# Python's spellings.py does the same.

STRANGER <- "~?~"
# A label is tried beside a row of each of so many others, since an expression may compare its rows.
BYSTANDERS <- 20
# An expression compares the spellings of two columns if only the last of these pairs changes its values.
PROBES <- list(c("qzq", "qzq"), c("QZQ", "QZQ"), c("zqz", "zqz"), c("qzq", "QZQ"))
PROBED_ROWS <- 1000
# Only so many of a formula's strings are searched for pieces of labels.
HINTS <- 100

# The `data` that was read from what was `given`, with one spelling of each label. Those that a fit has `learnt` stay.
with_spelling_of <- function(formulas, data, given, learnt = NULL) {
  if (!identical(session$reader$options[["spelling"]], "ignore")) return(data)
  expressions <- unlist(lapply(formulas, expressions_of, data), recursive = FALSE)
  of_group <- function(group) Filter(function(it) any(group %in% all.vars(it$call)), expressions)
  texts <- names(Filter(function(it) (is.character(it) || is.factor(it)) && !is_unread(it), data))
  undecided <- list()
  for (group in compared_together(Filter(function(name) length(of_group(name)) > 0, texts), expressions, data)) {
    known <- setdiff(unlist(lapply(group, function(name) as.character(learnt[[name]]))), NA)
    data <- with_merged_labels(data, group, learnt, known)
    labels <- unlist(lapply(data[group], as.character), use.names = FALSE)
    if (!length(levels <- setdiff(labels, c(NA, known)))) next
    written <- unlist(lapply(group, function(name) read_labels(given, name, "keep", of_new_sites = !is.null(learnt))))
    candidates <- candidates_of(levels, labels, written, of_group(group), names(data))
    undecided <- c(undecided, list(list(group = group, labels = labels, candidates = candidates)))
    # An expression may ignore a label, or fail, unless the others too are spelt as it expects.
    data <- with_spellings(data, group, names(candidates), vapply(candidates, `[`, "", 1))
  }
  for (it in Filter(function(it) length(it$candidates) > 0, undecided)) {
    chosen <- spellings_among(it$candidates, it$labels, data, it$group, of_group(it$group))
    data <- with_spellings(data, it$group, vapply(it$candidates, `[`, "", 1), chosen)
  }
  data
}

# A frame's text has not been given the spelling of its first row yet, nor any that is `known` in its `group`.
with_merged_labels <- function(data, group, learnt, known) {
  open <- lapply(group, function(name) setdiff(as.character(data[[name]]), c(NA, as.character(learnt[[name]]))))
  if (!any(lengths(open))) return(data)
  different <- unique(c(known, unlist(open)))
  merged <- read_labels(data.frame(label = different), "label", "ignore")
  merged <- ifelse(is.na(merged), different, merged)
  for (nth in seq_along(group)) {
    data <- with_spellings(data, group[nth], open[[nth]], merged[match(open[[nth]], different)])
  }
  data
}

# For each of the `labels` of a `group` that has several `candidates`, the one to take. The `data` has the first.
spellings_among <- function(candidates, labels, data, group, wholes) {
  used <- data[intersect(names(data), unlist(lapply(wholes, function(it) all.vars(it$call))))]
  if (length(group) > 1) used <- do.call(rbind, lapply(group, function(name) replace(used, group, used[name])))
  places <- split(seq_along(labels), factor(labels, names(candidates)))
  others <- utils::head(which(!duplicated(labels) & !is.na(labels)), BYSTANDERS)
  parts <- unlist(lapply(group, function(name) unlist(lapply(wholes, own_parts, name, used), FALSE)), FALSE)
  parts <- parts[!duplicated(c(wholes, parts))[-seq_along(wholes)]]
  parts <- Filter(function(it) length(values_on(it, used[others, , drop = FALSE])) > 0, parts)
  choose <- function(some) {
    rows <- union(unlist(places[some], use.names = FALSE), others)
    choices_among(candidates[some], used[rows, , drop = FALSE], group, wholes, parts)
  }
  # Each evaluation may search a large table, so the labels that are no bystanders are first tried together.
  chosen <- rep(NA_character_, length(candidates))
  together <- which(!names(candidates) %in% labels[others])
  if (length(together)) chosen[together] <- choose(together)
  replace(chosen, is.na(chosen), vapply(which(is.na(chosen)), choose, ""))
}

# The largest parts of an `expression` that read only the column of this `name`.
own_parts <- function(expression, name, data) {
  columns <- intersect(all.vars(expression$call), names(data))
  if (identical(columns, name)) return(list(expression))
  if (name %in% columns) unlist(lapply(operands_of(expression), own_parts, name, data), recursive = FALSE)
}

operands_of <- function(expression) {
  operands <- if (is.call(expression$call)) Filter(function(it) length(all.vars(it)) > 0, as.list(expression$call)[-1])
  lapply(unname(operands), function(call) list(call = call, env = expression$env))
}

# Some `columns` in groups, with those together whose spellings the `expressions` compare, as in `now != before`.
compared_together <- function(columns, expressions, data) {
  compares <- function(expression, pair) {
    if (!all(pair %in% all.vars(expression$call))) return(FALSE)
    rows <- utils::head(data[intersect(names(data), all.vars(expression$call))], PROBED_ROWS)
    found <- lapply(PROBES, function(it) values_on(expression, replace(rows, pair, as.list(it))))
    differs <- vapply(found[-1], differing_labels, NA, found[[1]], 1, 1)
    identical(differs, c(FALSE, FALSE, TRUE)) || any(vapply(operands_of(expression), compares, NA, pair))
  }
  groups <- stats::setNames(seq_along(columns), columns)
  for (pair in if (length(columns) > 1) utils::combn(columns, 2, simplify = FALSE)) {
    if (any(vapply(expressions, compares, NA, pair))) groups[groups == groups[[pair[2]]]] <- groups[[pair[1]]]
  }
  unname(split(columns, groups))
}

with_spellings <- function(data, group, old, new) {
  for (name in group) data[[name]] <- relabelled(data[[name]], old, new)
  data
}

# The `data` as `nugget_by` sees it. Nuggets are numbered by their labels, so those do not follow the spelling that
# other formulas have `chosen` for what was `read`.
with_own_kinds <- function(marks, data, chosen, read, given) {
  is_respelt <- function(name) identical(data[[name]], chosen[[name]]) && !identical(read[[name]], chosen[[name]])
  changed <- Filter(is_respelt, all.vars(marks[["nugget_by"]]))
  if (length(changed)) data[changed] <- with_spelling_of(marks["nugget_by"], read, given)[changed]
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

# The spellings of each of the `levels` that has several, from the most to the least preferred. The rows have these
# `labels`, and were `written` so.
candidates_of <- function(levels, labels, written, expressions, columns) {
  strings <- as.character(unlist(lapply(expressions, function(it) strings_in(it$call, it$env, columns))))
  # A string may be a pattern that names several labels.
  strings <- unique(strings[!is.na(strings) & validUTF8(strings)])
  strings <- setdiff(c(strings, unlist(strsplit(grep("[|^$()]", strings, value = TRUE, perl = TRUE), "[|^$()]"))), "")
  of_strings <- levels[match_labels(strings, levels)]
  is_own <- !duplicated(c(levels, written)) & !is.na(c(levels, written))
  own <- c(levels, written)[is_own]
  # It may also have a piece of one, or join several, as "urban winter" does.
  has <- function(piece, text) grepl(piece, text, fixed = TRUE, useBytes = TRUE)
  hints <- utils::head(strings, HINTS)
  is_hinted <- Reduce(`|`, lapply(hints, has, own), vapply(own, has, NA, paste(hints, collapse = "\n")))
  of_own <- c(levels, labels)[is_own]
  found <- split(c(strings, own[is_hinted], own), factor(c(of_strings, of_own[is_hinted], of_own), levels))
  Filter(function(it) length(it) > 1, lapply(found, unique))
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

# For each label, the one of its `candidates` that the `wholes` and their `parts` know, judged on some `rows`. Those
# have the first. Several labels are respelt at once. They get NA where one may have spoilt the trial of another.
choices_among <- function(candidates, rows, group, wholes, parts) {
  expressions <- c(wholes, parts)
  labels <- names(candidates)
  count <- length(labels)
  # A column for each trial, in which a label that has run out of spellings has its first again.
  spellings <- do.call(cbind, lapply(seq_len(max(lengths(candidates))), function(nth) {
    vapply(candidates, function(it) it[if (nth > length(it)) 1 else nth], "", USE.NAMES = FALSE)
  }))
  owners <- match(as.character(rows[[group[1]]]), spellings[, 1])
  has_failed <- FALSE
  values <- function(spelling) {
    found <- lapply(expressions, values_on, with_spellings(rows, group, spellings[, 1], spelling))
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
    is_piece <- is_padded
    if (any(is_padded)) {
      is_piece <- is_padded & (holds_within(paste0(spelling, STRANGER)) | holds_within(paste0(STRANGER, spelling)))
    }
    list(found = found, known = known & !is_piece, is_piece = is_piece)
  })
  if (count > 1 && has_failed) return(rep(NA_character_, count))
  by_trial <- function(judge) matrix(vapply(trials, judge, logical(count)), count)
  in_any_trial <- function(among, judge) Reduce(`|`, lapply(trials, judge)) & rep(among, each = count)
  clashes <- function(other, trial) other$known & differ(trial$found, other$found)
  suits <- function(among) !by_trial(function(own) in_any(in_any_trial(among, function(it) clashes(it, own))))
  is_part <- seq_along(expressions) > length(wholes)
  # What reads one column speaks first, but for a part's text: substr(kind, 1, 1) may well be folded later.
  is_text <- vapply(trials[[1]]$found, is.character, NA)
  is_mixed <- vapply(expressions, function(it) sum(names(rows) %in% all.vars(it$call)) > 1, NA)
  is_whole_label <- !by_trial(function(it) it$is_piece)
  is_fit <- is_whole_label & suits(!is_mixed & !(is_part & is_text))
  # If they disagree, the wholes may not, as h > 3 | kind == "Urban" | kind == "urban" does not.
  is_fit <- is_fit | is_whole_label & !in_any(is_fit)
  # A whole knows more than its parts only if one of those hands the label on.
  varies <- in_any_trial(is_part, function(it) differ(it$found, trials[[1]]$found))
  is_handed_on <- in_any(varies & !in_any_trial(is_part, function(it) it$known))
  for (nth in seq_along(trials)) {
    trials[[nth]]$known <- trials[[nth]]$known & outer(is_fit[, nth] | is_handed_on, !is_part, `&`)
  }
  serves <- is_fit & suits(TRUE)
  if (count == 1 && !any(serves)) {
    first <- which.max(is_fit * (1 + by_trial(function(it) in_any(it$known))))
    apart <- lapply(trials, clashes, trials[[first]])
    other <- Position(any, apart)
    invalid(
      '"', spellings[first], '" and "', spellings[other], '" are one label of `', paste(group, collapse = "` and `"),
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

# Those of an `expression` on some `rows`, as a plain vector.
values_on <- function(expression, rows) {
  found <- value_of(expression$call, list(data = rows, env = expression$env))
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
