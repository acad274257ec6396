// A fit's history, which comes as CSV.

/** A cell, which may be in quotes, and what ends it. */
const CELL = /("(?:[^"]|"")*"|[^,\n]*)([,\n])/g;

/** An object for each evaluation that has ended, with the cells under their columns' names. */
export function rowsOf(csv) {
  const lines = [[]];
  for (const [, cell, end] of csv.matchAll(CELL)) {
    lines.at(-1).push(cell.startsWith('"') ? cell.slice(1, -1).replaceAll('""', '"') : cell);
    if (end === "\n") lines.push([]);
  }
  const [names, ...rows] = lines.slice(0, -1);
  return rows.map((row) => Object.fromEntries(names.map((name, column) => [name, row[column]])));
}

export const countCancelled = (rows) => rows.filter((row) => row.error === "cancelled").length;
