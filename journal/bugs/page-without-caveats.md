# The page dropped a fit's caveats, and showed wrong numbers

**Found by** the independent testing of the web page.

| How it showed | Cause | Fix |
|---|---|---|
| A green "converged" where the shell prints a note | The card never read `notes` | It shows them with the warnings |
| Seconds were drawn as log-likelihoods | A quoted header was split at its commas | `history.js` reads quotes |
| A refusal named sound rows, as did `cholla fits follow` | The cluster counts the rows that it was sent | The shell saves up to 500 runs of dropped rows with the fit. Without those, the message says how it counts |
| No centre of a scale, and no owner of a slope's variance | They were not shown | The card and the list have them |
| Others' queue, and "10 of 10" for a fit that was cancelled after 3 | The status has everyone's queue, and a cancelled evaluation has ended | The page works out the caller's part, marks the rest, and counts the cancelled ones in the history |
| "Quorum" and "voters", beside running work | The API's words, and a stale table | Plain words, and the table is taken back |
| Labels of 5 px on a phone, columns off the screen, a focused row under the header | The style sheet | Rules for narrow screens |

**Cost.** The page reads the history of each cancelled fit that it lists, once.

**Tests.** `test_page_of_a_fit.py`.
