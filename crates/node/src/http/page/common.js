// Asking the node, and making elements. Names come from other users, so nothing is ever parsed as HTML.

export const $ = (id) => document.getElementById(id);

/** Longer than a node takes to say that it has no quorum. */
const PATIENCE_MS = 15000;

const NO_ANSWER = { code: "no_answer", message: "This node does not answer. Any other serves the same page." };
const NO_QUORUM = "Too many nodes are down, or cut off from this one. Work waits until they are back. Try another node's page.";
const ODD_TOKEN = { code: "unauthorized", message: "No token has curly quotes or accents. Paste the token alone." };

/** The answer to a GET, as JSON or text. Any failure is thrown as a `code` and a `message` for the user. */
export async function get(path, signal = AbortSignal.timeout(PATIENCE_MS)) {
  if (/[^ -~]/.test(sessionStorage.token)) throw ODD_TOKEN;
  const ask = async () => {
    const response = await fetch(`v1/${path}`, { headers: { Authorization: `Bearer ${sessionStorage.token}` }, signal });
    const isJson = response.headers.get("Content-Type") === "application/json";
    return [response.ok, await (isJson ? response.json() : response.text())];
  };
  const [isAnswer, body] = await ask().catch(() => Promise.reject(NO_ANSWER));
  if (isAnswer) return body;
  if (!body.error) throw NO_ANSWER;
  const { code, message } = body.error;
  // The API's own words for this are advice to programs, on how to retry.
  if (message.startsWith("the cluster has no quorum;")) throw { code, message: NO_QUORUM };
  throw { code, message: message.replace(/^./, (first) => first.toUpperCase()) };
}

/** The same, or nothing if it has been deleted since it was listed, as a prediction's fit soon is. */
export const getIfThere = (path) => get(path).catch((error) => (error.code === "not_found" ? undefined : Promise.reject(error)));

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/**
 * Fills a table. A row is `{key, cells}`, with `choose` and `chosen` if it can be picked.
 * Rows and cells are updated in place, so that a refresh takes away neither the focus nor a click that has begun.
 */
export function fillTable(table, titles, rows, ifEmpty) {
  const earlier = new Map([...table.rows].map((row) => [row.dataset.key, row]));
  const line = ({ key, cells, choose, chosen }) => {
    const row = earlier.get(key) ?? element("tr", {}, ...cells.map(() => element("td", {})));
    row.dataset.key = key;
    cells.forEach((cell, column) => {
      const fresh = element("td", {}, cell);
      if (!fresh.isEqualNode(row.cells[column])) row.cells[column].replaceChildren(...fresh.childNodes);
    });
    const onkeydown = (event) => {
      if (event.key === "Enter") choose();
    };
    if (choose) Object.assign(row, { onclick: choose, onkeydown, tabIndex: 0, ariaCurrent: chosen ? "true" : null });
    return row;
  };
  const none = element("tr", {}, element("td", { colSpan: titles.length, className: "quiet" }, ifEmpty));
  const head = table.rows[0] ?? element("tr", {}, ...titles.map((title) => element("th", {}, title)));
  const wanted = [head, ...(rows.length ? rows.map(line) : [none])];
  const focused = document.activeElement;
  const kept = new Set(wanted);
  [...table.rows].filter((row) => !kept.has(row)).forEach((row) => row.remove());
  wanted.forEach((row, place) => row === table.children[place] || table.insertBefore(row, table.children[place] ?? null));
  // A row that has changed places has lost the focus.
  if (kept.has(focused) && focused !== document.activeElement) focused.focus({ preventScroll: true });
}

/** Each entry is a name and its value, and then any remarks. */
export function fillList(list, entries) {
  const entry = ([name, value, ...remarks]) => {
    const small = remarks.filter(Boolean).map((remark) => element("small", {}, remark));
    return element("div", {}, element("dt", {}, name), element("dd", {}, value, ...small));
  };
  list.replaceChildren(...entries.map(entry));
}

export function bar(share) {
  const filled = element("i", {});
  filled.style.width = percent(share);
  return element("span", { className: "share" }, element("span", { className: "bar" }, filled), percent(share));
}

/** People count evaluations from 1, here as in the shell. The API's `seq` is from 0. */
export const ordinal = (seq) => seq + 1;
export const date = (seconds) => new Date(1000 * seconds).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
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
