// The list of fits, and how one of them converges.

import { $, count, element, fillList, fillTable, get, getIfThere, mark, whole } from "./common.js";

const MOST_LISTED = 200;
/** Maps are looked for among so many of a fit's last evaluations. */
const LATEST = 10;
const MOODS = { running: "wary", open: "idle", done: "good", failed: "bad", cancelled: "idle" };
/** Differences in log-likelihood below this mean nothing to an inference, and are drawn at it. */
const FLOOR = 1e-3;
const PLOT = { left: 58, right: 668, top: 10, bottom: 290 };

let fits = [];
let chosen = new URLSearchParams(location.hash.slice(1)).get("fit");
/** What the chart was drawn from. */
let charted;

export async function refreshFits() {
  const all = (await get("fits")).fits;
  fits = all.reverse().sort((a, b) => isActive(b) - isActive(a)).slice(0, MOST_LISTED);
  await showFits();
  return 1 + all.length / 200;
}

const isActive = (fit) => fit.state === "running" || fit.ended < fit.evaluations;

const clipped = (text) => element("span", { className: "clipped", title: text }, text);

/** Known once the fit is done. */
function modelOf({ parameters, covariance = "matern", transform, coefficients }) {
  if (!parameters) return "";
  const covariates = (coefficients?.names ?? []).filter((name) => name !== "intercept");
  const parts = [covariance, "effect_variance" in parameters && "effects", transform, covariates.join(" + ")];
  return parts.filter(Boolean).join(", ");
}

async function showFits() {
  const shown = fits.find((fit) => fit.id === chosen) ?? fits.find((fit) => fit.state === "running") ?? fits[0];
  const row = (fit) => ({
    cells: [
      fit.id,
      clipped(fit.name ?? ""),
      fit.owner,
      `${count(fit.n, "row")} of dataset ${fit.dataset}`,
      clipped(modelOf(fit)),
      new Date(1000 * fit.created).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" }),
      mark(MOODS[fit.state], fit.converged ? "converged" : fit.state),
      `${whole(fit.ended)} of ${whole(fit.evaluations)}`,
      fit.loglik?.toFixed(3) ?? "",
    ],
    chosen: fit === shown,
    choose: () => ((chosen = fit.id), showFits()),
  });
  const titles = ["Fit", "Name", "Owner", "Data", "Model", "Opened", "State", "Evaluations", "Log-likelihood"];
  fillTable($("fits"), titles, fits.map(row), "There are no fits yet. Start one with: cholla fit data.csv --server URL");

  const version = shown && `${shown.id} ${shown.ended} ${shown.state}`;
  if (version === charted) return;
  if (!shown) return clearFit();
  const [fit, csv] = await Promise.all([getIfThere(`fits/${shown.id}`), getIfThere(`fits/${shown.id}/history`)]);
  if (fit === undefined || csv === undefined) return;
  // Only a single evaluation shows its prediction, and a search makes none.
  const latest = Array.from({ length: fit.state === "open" ? Math.min(fit.ended, LATEST) : 0 }, (_, nth) => fit.ended - 1 - nth);
  showMaps(fit, await Promise.all(latest.map((seq) => getIfThere(`fits/${fit.id}/evaluations/${seq}`))));
  charted = version;
  showFit(fit, csv);
}

/** The last fit has been deleted. */
function clearFit() {
  charted = undefined;
  ["estimate", "convergence", "fit-title", "fit-note", "maps"].forEach((id) => $(id).replaceChildren());
  $("export").hidden = true;
}

function showFit(fit, csv) {
  const [names, ...lines] = csv.trim().split("\n").map((line) => line.split(","));
  const rows = lines.map((line) => Object.fromEntries(names.map((name, column) => [name, line[column]])));
  const points = rows.filter((row) => row.profile_loglik).map((row) => ({ seq: +row.seq, loglik: +row.profile_loglik }));
  const parameters = Object.entries(fit.parameters ?? {}).map(([name, value]) => [name, +value.toPrecision(4)]);
  fillList($("estimate"), fit.parameters ? { "log-likelihood": fit.loglik?.toFixed(3) ?? "", ...Object.fromEntries(parameters) } : {});
  $("convergence").replaceChildren(...(points.length ? chart(points) : []));
  $("fit-title").textContent = `fit ${fit.id} of ${fit.owner}, after ${count(fit.ended, "evaluation")}`;
  const remark = fit.error?.message ?? fit.warnings?.join(" ");
  $("fit-note").className = remark ? "wary" : "quiet";
  const waiting = fit.waiting_for ? ` Waiting for ${fit.waiting_for}.` : "";
  $("fit-note").textContent = remark ?? `How far each log-likelihood is below the best. The line is the best up to then.${waiting}`;
  $("export").hidden = false;
  $("export").onclick = () => save(csv, `fit-${fit.id}.csv`);
}

function showMaps(fit, evaluations) {
  const row = ({ seq, prediction: { file, mean_error_bound } }) => {
    const button = element("button", {}, "Download CSV");
    const saved = (csv) => save(csv, `map-${fit.id}-${seq}.csv`);
    button.onclick = () => get(`datasets/${file}/content`, null).then(saved, (error) => button.replaceWith(error.message));
    return { cells: [seq, `dataset ${file}`, mean_error_bound.toExponential(1), button] };
  };
  const none = "None is kept here. The shell, Python and R take their maps with them.";
  fillTable($("maps"), ["Evaluation", "File", "Means within", ""], evaluations.filter((it) => it?.prediction?.file).map(row), none);
}

function save(csv, download) {
  const href = URL.createObjectURL(new Blob([csv], { type: "text/csv" }));
  element("a", { href, download }).click();
  URL.revokeObjectURL(href);
}

/** The gap to the best log-likelihood, on a logarithmic scale, against `seq`. */
function chart(points) {
  const best = points.reduce((most, point) => Math.max(most, point.loglik), -Infinity);
  const level = (loglik) => Math.log10(Math.max(best - loglik, FLOOR));
  const low = Math.log10(FLOOR);
  const high = Math.ceil(points.reduce((most, point) => Math.max(most, level(point.loglik)), 0));
  const last = Math.max(10, points.at(-1).seq);
  const x = (seq) => PLOT.left + ((PLOT.right - PLOT.left) * seq) / last;
  const y = (height) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * (height - low)) / (high - low);

  const shapes = [shape("text", { x: x(last / 2), y: PLOT.bottom + 37, "text-anchor": "middle" }, "evaluation")];
  for (let power = low; power <= high; power += Math.ceil((high - low) / 10)) {
    const label = power === low ? `≤ ${FLOOR}` : power > 4 ? `1e${power}` : whole(10 ** power);
    shapes.push(shape("line", { x1: PLOT.left, x2: PLOT.right, y1: y(power), y2: y(power) }));
    shapes.push(shape("text", { x: PLOT.left - 8, y: y(power) + 4, "text-anchor": "end" }, label));
  }
  const step = [1, 2, 5, 10].map((digit) => digit * 10 ** Math.floor(Math.log10(last / 10))).find((it) => last / it <= 10);
  for (let seq = 0; seq <= last; seq += step) {
    shapes.push(shape("text", { x: x(seq), y: PLOT.bottom + 19, "text-anchor": "middle" }, seq));
  }
  let soFar = points[0].loglik;
  const stairs = points.map(({ seq, loglik }) => `H${x(seq)}V${y(level((soFar = Math.max(soFar, loglik))))}`);
  shapes.push(shape("path", { d: `M${x(points[0].seq)} ${y(level(points[0].loglik))}${stairs.join("")}` }));
  const dot = ({ seq, loglik }) =>
    shape("circle", { cx: x(seq), cy: y(level(loglik)), r: 3.5 }, shape("title", {}, `evaluation ${seq}: ${loglik}`));
  return [...shapes, ...points.slice(-2000).map(dot)];
}

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.append(...children);
  return made;
}
