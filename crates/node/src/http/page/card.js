// The card of one fit: its state, its estimates, how it converges, and its maps.

import { chart } from "./chart.js";
import { $, bar, count, element, fillList, fillTable, get, getIfThere, mark, ordinal, whole } from "./common.js";
import { countCancelled, rowsOf } from "./history.js";

/** Maps are looked for among so many of a fit's last evaluations. */
const LATEST = 10;
/** For each state: its colour, and what to know of the numbers. */
const STATES = {
  converged: ["good", ""],
  "not converged": ["bad", "The search stopped short of the maximum, so these are not final estimates."],
  running: ["wary", "This is the best point so far."],
  open: ["idle", "This is the best of the points that were submitted, which need not be the maximum."],
  cancelled: ["idle", "This is only the best point before the fit was cancelled."],
  failed: ["bad", "This is only the best point before the fit failed."],
};

/** The fit that the card is for and, once it is drawn, how far that fit had got. */
let shown = {};
/** Counts the refreshes, so that the replies to one that was overtaken are dropped. */
let refreshes = 0;

const wordFor = (fit) => (fit.state !== "done" ? fit.state : fit.converged ? "converged" : "not converged");
export const stateOf = (fit) => mark(STATES[wordFor(fit)][0], wordFor(fit));

export function clearCard() {
  shown = {};
  refreshes++;
  ["fit-title", "fit-state", "fit-progress", "estimate", "convergence", "fit-note", "maps"].forEach((id) => $(id).replaceChildren());
  $("export").hidden = true;
}

/** `listed` is the fit as the last list had it, if it did. If the user `isAsking` for this fit, its absence is reported. */
export async function refreshCard(id, listed, isAsking) {
  if (id !== shown.id) clearCard();
  shown.id = id;
  const refresh = ++refreshes;
  const version = `${listed?.ended} ${listed?.state}`;
  const [details, evaluation] = await Promise.all([
    version !== shown.version && fetchDetails(id),
    listed?.ended < listed?.evaluations && getIfThere(`fits/${id}/evaluations/${listed.ended}`),
  ]);
  if (refresh !== refreshes) return;
  if (details === undefined) {
    clearCard();
    if (isAsking) $("fit-state").append(mark("bad", `Fit ${id} was not found.`), " It may be deleted, or another analyst's.");
  } else {
    if (details) showDetails(details);
    showProgress(listed, evaluation);
  }
  shown = { id, version };
}

/** Nothing if there is no such fit. */
async function fetchDetails(id) {
  // The id may be any text from the address.
  if (!/^\d{1,19}$/.test(id)) return;
  const [fit, csv] = await Promise.all([getIfThere(`fits/${id}`), getIfThere(`fits/${id}/history`)]);
  if (fit === undefined || csv === undefined) return;
  // Only a single evaluation shows its prediction, and a search makes none.
  const latest = Array.from({ length: fit.state === "open" ? Math.min(fit.ended, LATEST) : 0 }, (_, nth) => fit.ended - 1 - nth);
  return { fit, csv, evaluations: await Promise.all(latest.map((seq) => getIfThere(`fits/${id}/evaluations/${seq}`))) };
}

function showProgress(listed, evaluation) {
  const awaited = evaluation?.waiting_for ?? listed?.waiting_for;
  const isUnderWay = ["queued", "running"].includes(evaluation?.state);
  const progress = isUnderWay && (evaluation.state === "queued" ? "queued" : bar(evaluation.progress ?? 0));
  $("fit-progress").replaceChildren(
    ...(progress ? [`Evaluation ${ordinal(evaluation.seq)}: `, progress, " "] : []),
    awaited ? `Waiting for ${awaited}.` : "",
  );
}

function showDetails({ fit, csv, evaluations }) {
  const rows = rowsOf(csv);
  const cancelled = countCancelled(rows);
  const points = rows.filter((row) => row.profile_loglik).map((row) => ({ nth: ordinal(+row.seq), loglik: +row.profile_loglik }));
  $("fit-title").textContent = `fit ${fit.id} of ${fit.owner}, after ${count(fit.ended - cancelled, "evaluation")}`;
  if (cancelled) $("fit-title").append(`, with ${whole(cancelled)} more cancelled`);
  const caveats = [fit.error && inRowsOfFile(fit), ...(fit.warnings ?? []), ...(fit.notes ?? []), fit.notice];
  const warnings = element("span", { className: "wary" }, caveats.filter(Boolean).map(sentence).join(" "));
  $("fit-state").replaceChildren(stateOf(fit), " ", fit.parameters ? STATES[wordFor(fit)][1] : "", " ", warnings);
  fillList($("estimate"), fit.parameters ? estimates(fit) : []);
  $("estimate").className = fit.converged ? "" : "provisional";
  $("convergence").replaceChildren(...(points.length ? chart(points) : []));
  const legend = points.length && "The chart shows how far each log-likelihood is below the best. The line is the best up to then.";
  $("fit-note").textContent = [...remarks(fit), legend].filter(Boolean).join(" ");
  Object.assign($("export"), { hidden: false, onclick: () => save(csv, `fit-${fit.id}.csv`) });
  showMaps(fit, evaluations);
}

const sentence = (text) => text.replace(/^./, (first) => first.toUpperCase()).replace(/\.?$/, ".");

/** The cluster counts the rows that it was sent. The shell's fits say which others the file had. `cholla fits follow` does the same. */
function inRowsOfFile({ error: { message }, data }) {
  if (!data || data.dropped === 0 || !message.includes("data row ")) return message;
  const runs = data.dropped_runs;
  if (!Array.isArray(runs) || !runs.every(Array.isArray)) return `${message}. Those rows are counted without any that were dropped for gaps`;
  const past = (row, [first, last]) => (first <= row ? row + last - first + 1 : row);
  return message.replace(/(?<=data row )\d+/g, (row) => runs.reduce(past, +row));
}

const figure = (value, digits = 6) => `${+value.toPrecision(digits)}`;

/** The rows that `cholla fit` prints. */
function estimates({ coefficients, parameters, uncertainty, intervals = [], loglik, aic, mean }) {
  const error = (among, name) => among?.names.includes(name) && `± ${figure(among.standard_errors[among.names.indexOf(name)], 3)}`;
  const end = (value) => (typeof value === "number" ? figure(value) : "–");
  const interval = (name) =>
    intervals.filter((it) => it.name === name).map((it) => `${figure(100 * it.level, 4)}%: ${end(it.lower)} to ${end(it.upper)}`);
  const entry = (name, value, among) => [name, figure(value), error(among, name), ...interval(name)];
  return [
    ...(coefficients?.names ?? []).map((name, place) => entry(name, coefficients.estimates[place], coefficients)),
    ...Object.entries(parameters).map(([name, value]) => entry(name, value, uncertainty)),
    ...(typeof loglik === "number" ? [[mean?.reml ? "log-likelihood (REML)" : "log-likelihood", loglik.toFixed(3)]] : []),
    ...(typeof aic === "number" ? [["AIC", aic.toFixed(2)]] : []),
  ];
}

/** What the estimates cannot be read without. */
function remarks({ parameters, transform, centre, meaning, information, intervals, test, scale = [], scale_centre: at = [], ...fit }) {
  if (!parameters) return [];
  const [slopes, kinds] = [meaning?.slopes ?? fit.slopes, meaning?.nugget_by ?? fit.nugget_by];
  const owners = (stem, all) => all.map((owner, nth) => `${stem}${nth ? nth + 1 : ""} for ${owner}`).join(", ");
  const hypothesis = Object.entries(test?.hypothesis ?? {}).map(([name, value]) => `${name} = ${figure(value)}`).join(", ");
  return [
    meaning?.response && `The model is of ${meaning.response.join(" and ")}.`,
    meaning?.geographic && "Ranges are in km.",
    meaning?.metres && `Ranges are in units of ${figure(meaning.metres)} m.`,
    meaning?.dated && "Ranges in time are in days.",
    meaning?.levels && `The nuggets are, in order, those of ${meaning.levels.join(", ")}.`,
    kinds && (meaning?.levels ? `Those are levels of ${kinds}.` : `Each level of ${kinds} has a nugget, in rising order.`),
    slopes && `The slopes have ${owners("slope_variance", slopes)}, on knots ${figure(fit.knots)} apart.`,
    at.length && `The variances hold where ${scale.map((term, nth) => `${term} is ${figure(at[nth])}`).join(", ")}.`,
    transform && "The coefficients and the variances are those of log(value + shift). The log-likelihood is that of the values.",
    centre && `The angle is from east at longitude ${centre[0]}, latitude ${centre[1]}.`,
    information && `The covariance's standard errors (±) are from the ${information} information.`,
    intervals?.length && "The intervals are from the profile likelihood.",
    test && `Likelihood-ratio test of ${hypothesis}: p ${test.conservative ? "≤" : "="} ${test.p_value.toExponential(2)}.`,
  ];
}

function showMaps(fit, evaluations) {
  const row = ({ seq, prediction: { file, mean_error_bound } }) => {
    const button = element("button", {}, "Download CSV");
    const saved = (csv) => save(csv, `map-${fit.id}-${seq}.csv`);
    button.onclick = () => get(`datasets/${file}/content`, null).then(saved, (error) => button.replaceWith(error.message));
    return { key: `${seq}`, cells: [ordinal(seq), `dataset ${file}`, mean_error_bound?.toExponential(1) ?? "", button] };
  };
  const none = "None is kept here. The shell, Python and R take their maps with them.";
  fillTable($("maps"), ["Evaluation", "File", "Means within", ""], evaluations.filter((it) => it?.prediction?.file).map(row), none);
}

function save(csv, download) {
  const href = URL.createObjectURL(new Blob([csv], { type: "text/csv" }));
  element("a", { href, download }).click();
  URL.revokeObjectURL(href);
}
