// Asking the node, and making elements. Names come from other users, so nothing is ever parsed as HTML.

export const $ = (id) => document.getElementById(id);

/** Longer than a node takes to say that it has no quorum. */
const PATIENCE_MS = 15000;

/** The answer to a GET, as JSON or text. A refusal is thrown, with its `code`. */
export async function get(path, signal = AbortSignal.timeout(PATIENCE_MS)) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    signal,
  });
  const body = await (response.headers.get("Content-Type") === "application/json" ? response.json() : response.text());
  if (!response.ok) throw body.error ?? new Error(response.statusText);
  return body;
}

/** The same, or nothing if it has been deleted since it was listed, as a prediction's fit soon is. */
export const getIfThere = (path) => get(path).catch((error) => (error.code === "not_found" ? undefined : Promise.reject(error)));

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** Fills a table. A row is `{cells}`, with `choose` and `chosen` if it can be picked. */
export function fillTable(table, titles, rows, ifEmpty) {
  const line = ({ cells, choose, chosen }) => {
    const row = element("tr", {}, ...cells.map((cell) => element("td", {}, cell)));
    // Not on click: the row may be replaced before the button is released.
    const handlers = { onpointerdown: choose, onkeydown: (event) => event.key === "Enter" && choose() };
    if (choose) Object.assign(row, handlers, { tabIndex: 0, ariaCurrent: chosen ? "true" : null });
    return row;
  };
  const focused = [...table.rows].indexOf(document.activeElement);
  const none = element("tr", {}, element("td", { colSpan: titles.length, className: "quiet" }, ifEmpty));
  const head = element("tr", {}, ...titles.map((title) => element("th", {}, title)));
  table.replaceChildren(head, ...(rows.length ? rows.map(line) : [none]));
  table.rows[focused]?.focus({ preventScroll: true });
}

export function fillList(list, entries) {
  const entry = ([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value));
  list.replaceChildren(...Object.entries(entries).map(entry));
}

export function bar(share) {
  const filled = element("i", {});
  filled.style.width = percent(share);
  return element("span", {}, element("span", { className: "bar" }, filled), percent(share));
}

export const mark = (mood, text) => element("span", { className: `mark ${mood}` }, text);
export const percent = (share) => `${Math.round(100 * share)}%`;
export const whole = (number) => number.toLocaleString("en");
export const count = (number, noun) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;
export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

export function bytes(size) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(size, 1)) / 10));
  const scaled = size / 1024 ** power;
  return `${scaled.toFixed(power && scaled < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}
