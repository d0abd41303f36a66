// Long tables, a page at a time. Each has a name, under which its page outlasts a new drawing.

import { count, html } from "./page.js";

/** By table, the number of its page. The first is 0. */
const pages = new Map();

export const forgetPages = () => pages.clear();

export function onPaging(redraw) {
  document.addEventListener("click", ({ target }) => {
    const { table, page } = target.dataset ?? {};
    if (page === undefined) return;
    pages.set(table, Number(page));
    redraw();
  });
}

/** The items of the chosen page, and the way to the others. `isWhole` says that no more exist than `items`. */
export function pageOf(name, items, size, isWhole = true) {
  const last = Math.max(Math.ceil(items.length / size) - 1, 0);
  const page = Math.min(pages.get(name) ?? 0, last);
  const shown = items.slice(page * size, (page + 1) * size);
  if (last === 0 && isWhole) return { shown, pager: [] };
  const rest = items.length - page * size - shown.length;
  let more = rest > 0 ? `And ${isWhole ? "" : "at least "}${count(rest)} more.` : "";
  if (rest === 0 && !isWhole) more = "There may be more, which this page does not read.";
  const button = (text, to) =>
    html("button", { "data-table": name, "data-page": to, ...(to === page && { disabled: "" }) }, text);
  const ways = { First: 0, Previous: Math.max(page - 1, 0), Next: Math.min(page + 1, last), Last: last };
  const pager = html(
    "p",
    { class: "pager quiet" },
    page > 0 ? html("span", {}, `From number ${count(page * size + 1)} on.`) : [],
    more ? html("span", {}, more) : [],
    last > 0 ? Object.entries(ways).map(([text, to]) => button(text, to)) : [],
  );
  return { shown, pager };
}

/** Each cell names its column, for a narrow screen on which a row becomes a list. A row may also be one element. */
export function table(heads, rows) {
  const labels = heads.map((head) => head.textContent ?? head);
  const cellsOf = (row) =>
    Array.isArray(row)
      ? row.map((cell, at) => html("td", { "data-label": labels[at] }, html("div", {}, cell)))
      : html("td", { colspan: heads.length }, row);
  const heading = heads.map((head) => html("th", {}, head));
  const lines = rows.map((row) => html("tr", {}, cellsOf(row)));
  return html("table", { class: "records" }, html("tr", {}, heading), lines);
}

export function pagedTable({ name, heads, items, cellsOf, size, isWhole }) {
  const { shown, pager } = pageOf(name, items, size, isWhole);
  return [table(heads, shown.map(cellsOf)), pager];
}
