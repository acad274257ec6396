# Draws are joint only within one evaluation, so no region may span rows of several. Other packages drop attributes when
# they join points, tables or tiles. So each row bears its evaluation's *signature* in the last byte of its first draws,
# which moves those by under 1e-12 of their size.
# See journal/bugs/r-halves-the-error-of-a-region-over-joined-sf-predictions.md for the options that lost.

SIGNED_DRAWS <- paste0("draw", 1:8)
# Each has four bits, and then 0001, so a byte that was computed anew seldom passes for one. Adding a round number only
# shifts the bits, which leaves an even byte unless it is by four places or more.
SIGNS <- as.raw(16 * 0:15 + 1)

# A column for each number, with the least significant first.
as_bytes <- function(numbers) matrix(writeBin(as.double(numbers), raw(), endian = "little"), 8)

# Four bits for each number, from the third and fourth of its `bytes`. The second holds them. A mean of signed numbers
# often ends in 0001 again, but seldom has these right.
check_bits <- function(bytes) (as.integer(bytes[3, ]) + 256 * as.integer(bytes[4, ]))^2 %% 65521 %% 16

# The `draws` of one evaluation, with a signature that is made from them.
signed <- function(draws) {
  digest <- as.integer(as_bytes(sin(sum(draws[[1]], na.rm = TRUE)))[1:4])
  signs <- stats::setNames(SIGNS[c(digest %% 16, digest %/% 16) + 1], SIGNED_DRAWS)
  for (name in intersect(SIGNED_DRAWS, names(draws))) {
    bytes <- as_bytes(draws[[name]])
    has_digits <- is.finite(draws[[name]]) & draws[[name]] != 0
    bytes[1, has_digits] <- signs[[name]]
    bytes[2, has_digits] <- as.raw(as.integer(bytes[2, ]) %/% 16 * 16 + check_bits(bytes))[has_digits]
    draws[[name]] <- readBin(c(bytes), "double", ncol(bytes), endian = "little")
  }
  draws
}

# That of each row of a `table`, as a number. It is NA if the row's draws were rounded, or computed with.
signatures <- function(table) {
  found <- double(nrow(table))
  for (name in intersect(SIGNED_DRAWS, names(table))) {
    bytes <- as_bytes(table[[name]])
    found <- 16 * found + match(as.integer(bytes[1, ]), as.integer(SIGNS))
    found[as.integer(bytes[2, ]) %% 16 != check_bits(bytes)] <- NA
  }
  if (is_chance(found, sum(SIGNED_DRAWS %in% names(table)))) found + NA else found
}

# Whether no more rows are signed than so many `draws` without a signature could seem to be.
is_chance <- function(found, draws) {
  stats::pbinom(sum(!is.na(found)) - 1, length(found), 16^-draws, lower.tail = FALSE) > 1e-6
}

varies_in_signature <- function(found) length(unique(stats::na.omit(found))) > 1

# Arithmetic wipes a signature, and an earlier version made none. So what rbind() has `made` from several `parts` also
# knows each row's evaluation by its first draw, which stays with it wherever it is moved.
with_joined_draws <- function(made, parts) {
  of_part <- function(part) {
    by <- attr(part, "drawn_by")
    if (!is.null(by) && is.null(attr(part, "joined_draws"))) list(list(by = by, first = part[["draw1"]]))
  }
  joined <- c(unlist(lapply(parts, attr, "joined_draws"), FALSE), unlist(lapply(parts, of_part), FALSE))
  `attr<-`(made, "joined_draws", if (length(unique(lapply(joined, `[[`, "by"))) > 1) joined)
}

# The evaluation of each row of a `table`, by what rbind() has noted of the parts that it `joined`. NA if unknown.
evaluations_of <- function(table, joined) {
  firsts <- lapply(joined, `[[`, "first")
  rep(vapply(joined, `[[`, "", "by"), lengths(firsts))[match(table[["draw1"]], unlist(firsts))[seq_len(nrow(table))]]
}

# Refuses the `members` of regions if some region may have rows of a `prediction` from several evaluations.
refuse_separate_draws <- function(prediction, table, members) {
  counts <- members$inside & members$weights > 0
  in_any_region <- function(of_rows, holds) any(tapply(of_rows[counts], members$regions[counts], holds))
  is_mixed <- function(own) anyNA(own) || any(own != own[1])
  joined <- attr(prediction, "joined_draws")
  is_noted <- !is.null(joined) && in_any_region(evaluations_of(table, joined), is_mixed)
  if (is_noted || in_any_region(signatures(table), varies_in_signature)) {
    invalid(
      "a region has rows of several predictions, whose draws are independent; predict all its sites at once, ",
      "or use cholla_predict_regions()"
    )
  }
}
