// The chart of a fit's convergence.

import { whole } from "./common.js";

/** Differences in log-likelihood below this mean nothing to an inference, and are drawn at it. */
const FLOOR = 1e-3;
const PLOT = { left: 58, right: 668, top: 10, bottom: 290 };

/** The gap to the best log-likelihood, on a logarithmic scale, against the evaluation's number. */
export function chart(points) {
  const best = points.reduce((most, point) => Math.max(most, point.loglik), -Infinity);
  const level = (loglik) => Math.log10(Math.max(best - loglik, FLOOR));
  const low = Math.log10(FLOOR);
  const high = Math.ceil(points.reduce((most, point) => Math.max(most, level(point.loglik)), 0));
  const last = Math.max(10, points.at(-1).nth);
  const x = (nth) => PLOT.left + ((PLOT.right - PLOT.left) * nth) / last;
  const y = (height) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * (height - low)) / (high - low);

  const shapes = [shape("text", { x: x(last / 2), y: PLOT.bottom + 37, "text-anchor": "middle" }, "evaluation")];
  for (let power = low; power <= high; power += Math.ceil((high - low) / 10)) {
    const label = power === low ? `≤ ${FLOOR}` : power > 4 ? `1e${power}` : whole(10 ** power);
    shapes.push(shape("line", { x1: PLOT.left, x2: PLOT.right, y1: y(power), y2: y(power) }));
    shapes.push(shape("text", { x: PLOT.left - 8, y: y(power) + 4, "text-anchor": "end" }, label));
  }
  const step = [1, 2, 5, 10].map((digit) => digit * 10 ** Math.floor(Math.log10(last / 10))).find((it) => last / it <= 10);
  for (let nth = step; nth <= last; nth += step) {
    shapes.push(shape("text", { x: x(nth), y: PLOT.bottom + 19, "text-anchor": "middle" }, nth));
  }
  let soFar = points[0].loglik;
  const stairs = points.map(({ nth, loglik }) => `H${x(nth)}V${y(level((soFar = Math.max(soFar, loglik))))}`);
  shapes.push(shape("path", { d: `M${x(points[0].nth)} ${y(level(points[0].loglik))}${stairs.join("")}` }));
  const dot = ({ nth, loglik }) =>
    shape("circle", { cx: x(nth), cy: y(level(loglik)), r: 3.5 }, shape("title", {}, `evaluation ${nth}: ${loglik}`));
  return [...shapes, ...points.slice(-2000).map(dot)];
}

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.append(...children);
  return made;
}
