// The evaluations under way, and the tile map of one of them.

import { $, bar, count, element, fillTable, get, getIfThere, mark, ordinal, percent, whole } from "./common.js";

/** By the API's letters. Each has a colour of that name in the style sheet. */
const KINDS = [["d", "double"], ["s", "single"], ["h", "half"], ["b", "bfloat"], ["0", "dropped"], [".", "unfinished"]];
/** What the map is of, by the method. */
const SUBJECTS = {
  cholesky: "The whole Cholesky factor: ",
  multiscale: "The multiscale method. Most of its work is on the finer levels, which are not shown. This is only the coarse matrix: ",
  kalman: "A Kalman filter, which takes one time after another on one node: ",
  kronecker: "A large panel. Its work is in windows of stations, which are not shown. This is only its matrix in time: ",
};
const TITLES = ["Fit", "Evaluation", "Sites", "Method", "Nodes", "Progress"];
/** Only so many runs are asked for their progress. */
const MOST_ASKED = 6;

/** The map stays with a fit, from one of its evaluations to the next. */
let followed = {};
/** What the canvas shows, once it shows anything. */
let drawn = "";

export async function refreshTiles() {
  const { runs } = await get("runs");
  const siblings = runs.filter((run) => run.fit === followed.fit);
  const shown = siblings.find((run) => run.seq === followed.seq) ?? siblings[0] ?? runs[0];
  const path = (run) => `fits/${run.fit}/evaluations/${run.seq}`;
  const asked = runs.filter((run, place) => place < MOST_ASKED || run === shown);
  followed = shown ?? followed;
  const [map] = await Promise.all([
    shown && getIfThere(`${path(shown)}/tiles`),
    ...asked.map(async (run) => (run.now = await getIfThere(path(run)))),
  ]);

  const row = (run) => ({
    key: path(run),
    cells: [run.fit, ordinal(run.seq), whole(run.n), run.method ?? "", run.nodes, progress(run)],
    chosen: run === shown,
    choose: () => (followed = run),
  });
  fillTable($("runs"), TITLES, runs.map(row), "Nothing is running.");
  if (map?.tiles) {
    draw(map.rows);
    drawn = shown.method === "multiscale" ? "its coarse matrix" : "it";
    const sampled = map.rows.length < map.tiles ? `, sampled to ${map.rows.length}` : "";
    const waiting = shown.now?.waiting_for ? ` Waiting for ${shown.now.waiting_for}.` : "";
    $("run-title").textContent = `fit ${shown.fit}, evaluation ${ordinal(shown.seq)}, on ${count(shown.nodes, "node")}`;
    const side = `${count(map.tiles, "tile")} a side${sampled}, by the precision each is kept in.`;
    $("run-note").textContent = `${SUBJECTS[shown.method] ?? ""}${side}${waiting}`;
  } else if (!shown) {
    if (!drawn) draw(Array.from({ length: 24 }, (_, row) => ".".repeat(row + 1)));
    $("run-note").textContent = drawn ? `It has ended; this was the last look at ${drawn}.` : "Tiles appear as they are finished.";
  }
  return shown ? 0.4 : 1;
}

/** Takes back the list of what is running, once the cluster has failed to answer. */
export const doubtRuns = () => fillTable($("runs"), TITLES, [], "Unknown until the cluster answers.");

function progress(run) {
  if (run.recovering) return mark("wary", "rebuilding a lost node's tiles");
  return run.now?.progress === undefined ? "" : bar(run.now.progress);
}

function draw(rows) {
  const canvas = $("tiles");
  const style = getComputedStyle(canvas);
  const colours = Object.fromEntries(KINDS.map(([key, name]) => [key, style.getPropertyValue(`--${name}`)]));
  canvas.width = canvas.height = Math.round(canvas.clientWidth * devicePixelRatio);
  const context = canvas.getContext("2d");
  const edge = (index) => Math.round((index * canvas.width) / rows.length);
  const gap = edge(1) >= 6 ? 1 : 0;
  rows.forEach((row, i) =>
    [...row].forEach((kind, j) => {
      context.fillStyle = colours[kind];
      context.fillRect(edge(j), edge(i), edge(j + 1) - edge(j) - gap, edge(i + 1) - edge(i) - gap);
    }),
  );

  const cells = [...rows.join("")];
  const entry = ([kind, name]) => {
    const swatch = element("i", {});
    swatch.style.background = colours[kind];
    const share = cells.filter((cell) => cell === kind).length / cells.length;
    return element("li", {}, swatch, element("span", {}, name), element("span", {}, percent(share)));
  };
  $("legend").replaceChildren(...KINDS.map(entry));
}
