// The figures at the top, and the nodes. Rates are differences between two looks at the nodes' counters.

import { $, bar, bytes, count, date, element, fillList, fillTable, get, mark, percent, sum, whole } from "./common.js";

/** Rates are taken over this many refreshes. */
const WINDOW = 5;
const TITLES = ["Node", "Health", "URL", "Zone", "Ledger", "Workers", "Busy", "Gangs", "Peak memory", "Sending", "Sent", "Received"];
const looks = [];
/** The nodes of the last status. */
let listed = { lost: [], nodes: [] };

export async function refreshCluster() {
  const [status, totals] = await Promise.all([get("status"), get("runs")]);
  const heard = status.nodes.filter((node) => !node.silent);
  looks.push({ at: performance.now() / 1000, nodes: new Map(heard.map((node) => [node.id, node])) });
  if (looks.length > WINDOW + 1) looks.shift();

  const nodes = status.nodes.map((node) => ({ ...node, rates: rates(node) }));
  const measured = nodes.filter((node) => node.rates);
  const busy = sum(measured.map((node) => node.rates.busy * node.threads)) / sum(measured.map((node) => node.threads));
  const all = nodes.length + status.lost.length;
  const answering = element("span", { className: heard.length < all ? "bad" : "" }, `${whole(heard.length)} of ${whole(all)}`);
  // The status has everyone's queue, but only the caller's fits.
  const unfinished = sum(status.fits.map((fit) => fit.evaluations - fit.ended));
  const queued = Math.max(0, Math.min(status.queued, unfinished - status.running));
  const others = status.queued > queued && `and ${whole(status.queued - queued)} of other analysts`;
  fillList($("figures"), [
    ["Nodes answering", answering],
    ["Can lose", status.can_lose.zones ? count(status.can_lose.zones, "zone") : count(status.can_lose.nodes, "node")],
    ["Workers idle", measured.length ? percent(1 - busy) : "–"],
    ["Between nodes", measured.length ? `${bytes(sum(measured.map((node) => node.rates.sent)))}/s` : "–"],
    ["Running", whole(status.running)],
    ["Queued", whole(queued), others],
    ["Saved by all analysts", whole(totals.saved), totals.failed && `${whole(totals.failed)} more failed or were cancelled`],
  ]);
  $("queue-title").textContent = `${whole(status.running)} running, ${whole(queued)} waiting for nodes`;
  const workers = count(sum(nodes.map((node) => node.threads)), "worker");
  const risk = status.nodes.length > 1 ? "not everything is saved twice yet" : "one disk only: nothing is saved twice";
  const warning = status.saved_twice ? "" : ` · ${risk}`;
  $("nodes-title").textContent = `${workers} · ${count(totals.nodes_lost, "node")} lost so far${warning}`;

  nodes.sort((a, b) => b.silent - a.silent || a.url.localeCompare(b.url, "en", { numeric: true }));
  listed = { lost: status.lost.reverse(), nodes };
  fillTable($("nodes"), TITLES, [...listed.lost.map(lostRow), ...nodes.map(row)], "");
  $("lost-note").hidden = !status.lost.length;
  // A status asks every node, so a large cluster is asked less often.
  return 1 + nodes.length / 100;
}

/** Takes back what the page has said of the present, once the cluster has failed to answer. */
export function doubtCluster() {
  $("figures").querySelectorAll("dd").forEach((figure) => figure.replaceChildren("unknown"));
  ["queue-title", "fit-progress"].forEach((id) => $(id).replaceChildren());
  const unknown = listed.nodes.map((node) => bareRow(node, mark("idle", "unknown")));
  fillTable($("nodes"), TITLES, [...listed.lost.map(lostRow), ...unknown], "");
}

function rates(node) {
  const first = looks.slice(0, -1).find((look) => look.nodes.has(node.id));
  if (!first || node.silent) return null;
  const rate = (counter) => (node[counter] - first.nodes.get(node.id)[counter]) / (looks.at(-1).at - first.at);
  return { busy: Math.min(1, rate("busy_seconds") / node.threads), sent: rate("bytes_sent") };
}

function bareRow({ id, url, address, zone }, health) {
  const known = [id, health, url || address, zone];
  return { key: id, cells: TITLES.map((_, column) => known[column] ?? "") };
}

const lostRow = (node) => bareRow(node, Object.assign(mark("bad", "lost"), { title: `since ${date(node.since)}` }));

function row(node) {
  const known = (size) => (node.silent ? "–" : bytes(size));
  const cells = [
    node.id,
    node.silent ? mark("bad", "silent") : node.leaving ? mark("wary", "leaving") : mark("good", "up"),
    node.url,
    node.zone,
    node.role === "other" ? "" : node.role,
    node.threads,
    node.rates ? bar(node.rates.busy) : "–",
    node.runs,
    known(node.peak_rss_bytes),
    node.rates ? `${bytes(node.rates.sent)}/s` : "–",
    known(node.bytes_sent),
    known(node.bytes_received),
  ];
  return { key: node.id, cells };
}
