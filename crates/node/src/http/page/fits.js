// The list of fits. The page's address says which one is chosen.

import { clearCard, refreshCard, stateOf } from "./card.js";
import { $, count, date, element, fillTable, get, getIfThere, whole } from "./common.js";
import { countCancelled, rowsOf } from "./history.js";

const ROWS_A_PAGE = 200;
/** A refresh reads the histories of at most so many cancelled fits. */
const MOST_HISTORIES = 4;

let fits = [];
/** The page of the list that is shown, from 0. While there is none, the chosen fit's is taken. */
let page;
/** How many evaluations of each cancelled fit were cancelled, once that is known. It never changes. */
const cancelled = new Map();

const chosenId = () => new URLSearchParams(location.hash.slice(1)).get("fit") || undefined;
const isActive = (fit) => fit.state === "running" || fit.ended < fit.evaluations;
const clipped = (text) => element("span", { className: "clipped", title: text }, text);

export async function refreshFits() {
  fits = (await get("fits")).fits.reverse().sort((a, b) => isActive(b) - isActive(a));
  await showFits();
  const shown = fits.slice(page * ROWS_A_PAGE, (page + 1) * ROWS_A_PAGE);
  for (const { id } of shown.filter((fit) => fit.state === "cancelled" && !cancelled.has(fit.id)).slice(0, MOST_HISTORIES)) {
    const csv = await getIfThere(`fits/${id}/history`);
    if (csv) cancelled.set(id, countCancelled(rowsOf(csv)));
  }
  return 1 + fits.length / 200;
}

function progressOf({ id, state, ended, evaluations }) {
  const done = state !== "cancelled" ? whole(ended) : cancelled.has(id) ? whole(ended - cancelled.get(id)) : "…";
  return `${done} of ${whole(evaluations)}`;
}

/** For when the user has chosen another fit or page. A failure is left for the next refresh to report. */
const showAtOnce = (wanted) => ((page = wanted), showFits().catch(() => {}));

export const followAddress = () => showAtOnce(undefined);

/** Known once the fit is done. */
function modelOf({ parameters, covariance = "matern", transform, coefficients, nugget_by, slopes, scale }) {
  if (!parameters) return "";
  const covariates = (coefficients?.names ?? []).filter((name) => name !== "intercept");
  const further = [nugget_by && "nuggets by kind", slopes && "slopes", scale && "scale", "effect_variance" in parameters && "effects"];
  const parts = [covariance, ...further, transform, covariates.join(" + ")];
  return parts.filter(Boolean).join(", ");
}

async function showFits() {
  // Another fit never stands in for the chosen one.
  const id = chosenId() ?? (fits.find((fit) => fit.state === "running") ?? fits[0])?.id;
  const place = fits.findIndex((fit) => fit.id === id);
  showList(id, place);
  if (id === undefined) clearCard();
  else await refreshCard(id, fits[place], chosenId() !== undefined);
}

function showList(id, place) {
  const lastPage = Math.max(0, Math.ceil(fits.length / ROWS_A_PAGE) - 1);
  page = Math.min(lastPage, page ?? (chosenId() ? Math.floor(Math.max(place, 0) / ROWS_A_PAGE) : 0));
  const first = page * ROWS_A_PAGE;
  const listed = fits.slice(first, first + ROWS_A_PAGE);
  const row = (fit) => ({
    key: fit.id,
    cells: [
      fit.id,
      clipped(fit.name ?? ""),
      clipped(fit.owner),
      `${count(fit.n, "row")} of dataset ${fit.dataset}`,
      clipped(modelOf(fit)),
      date(fit.created),
      stateOf(fit),
      progressOf(fit),
      fit.loglik === undefined ? "" : `${fit.loglik.toFixed(3)}${fit.mean?.reml ? " (REML)" : ""}`,
    ],
    chosen: fit.id === id,
    choose: () => (location.hash = `fit=${fit.id}`),
  });
  const titles = ["Fit", "Name", "Owner", "Data", "Model", "Opened", "State", "Evaluations", "Log-likelihood"];
  fillTable($("fits"), titles, listed.map(row), "There are no fits yet. Start one with: cholla fit data.csv --server URL");

  $("fits-title").textContent = lastPage ? `${whole(first + 1)} to ${whole(first + listed.length)} of ${whole(fits.length)}` : "";
  Object.assign($("newer"), { hidden: !lastPage, disabled: page === 0, onclick: () => showAtOnce(page - 1) });
  Object.assign($("older"), { hidden: !lastPage, disabled: page === lastPage, onclick: () => showAtOnce(page + 1) });
}
