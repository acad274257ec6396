// The list of fits, and how one of them converges.

import { $, count, element, fillList, fillTable, get, getIfThere, mark, whole } from "./common.js";

const MOST_LISTED = 200;
const MOODS = { running: "wary", open: "idle", done: "good", failed: "bad", cancelled: "idle" };
/** Differences in log-likelihood below this mean nothing to an inference, and are drawn at it. */
const FLOOR = 1e-3;
const PLOT = { left: 50, right: 668, top: 10, bottom: 290 };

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

async function showFits() {
  const shown = fits.find((fit) => fit.id === chosen) ?? fits.find((fit) => fit.state === "running") ?? fits[0];
  const row = (fit) => ({
    cells: [
      fit.id,
      fit.owner,
      fit.dataset,
      mark(MOODS[fit.state], fit.converged ? "converged" : fit.state),
      `${whole(fit.ended)} of ${whole(fit.evaluations)}`,
      fit.loglik?.toFixed(3) ?? "",
    ],
    chosen: fit === shown,
    choose: () => ((chosen = fit.id), showFits()),
  });
  const titles = ["Fit", "Owner", "Dataset", "State", "Evaluations", "Log-likelihood"];
  fillTable($("fits"), titles, fits.map(row), "There are no fits yet. Start one with: cholla fit data.csv --server URL");

  const version = shown && `${shown.id} ${shown.ended} ${shown.state}`;
  if (version === charted) return;
  if (!shown) return clearFit();
  const [fit, csv] = await Promise.all([getIfThere(`fits/${shown.id}`), getIfThere(`fits/${shown.id}/history`)]);
  if (fit === undefined || csv === undefined) return;
  charted = version;
  showFit(fit, csv);
}

/** The last fit has been deleted. */
function clearFit() {
  charted = undefined;
  ["estimate", "convergence", "fit-title", "fit-note"].forEach((id) => $(id).replaceChildren());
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
  $("export").onclick = () => {
    const href = URL.createObjectURL(new Blob([csv], { type: "text/csv" }));
    element("a", { href, download: `fit-${fit.id}.csv` }).click();
    URL.revokeObjectURL(href);
  };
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
