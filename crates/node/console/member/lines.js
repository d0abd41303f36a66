// The tables of a member's lines and pledges.

import { amount, symbol } from "../assets.js";
import { html, wrapped } from "../page.js";
import { isCalled } from "./cover.js";
import { figure, listing, toned } from "./tables.js";

/** What to show, by the selector of its place. Margin calls come first. */
export function coverTables(books, { found, none }) {
  const { cover, member } = books;
  const names = ({ creditor, debtor }) => [creditor, debtor].map((id) => books.nameOf(id));
  const status = (line) => {
    const call = cover.inCash(line, line.cover).slice(1);
    const notes = [
      isCalled(line) && toned(line.debtor === member ? "bad" : "warning", `margin call: ${call}`),
      line.survivor !== null && toned("bad", `closed out, and ${books.nameOf(line.survivor)} is the survivor`),
      line.credit === null && toned("unknown", "removed, so its pledges are free"),
      line.credit !== null && !cover.hasCurrentPrices(line, books.status.time) && toned("warning", "prices are not current"),
    ].filter(Boolean);
    return notes.length > 0 ? notes.map((note) => html("div", {}, note)) : toned("good", "covered");
  };
  const cellsOfLine = (line) => [
    ...names(line).map((name) => wrapped(name)),
    ...[line.credit ?? 0, line.pledged, line.worth, line.cover].map((value) => figure(cover.inCash(line, value))),
    status(line),
  ];
  const cellsOfPledge = ({ line, account, asset, quantity }) => [
    ...names(line).map((name) => wrapped(name)),
    `${account}`,
    figure(amount(quantity, asset)),
  ];
  const values = ["Credit", "Pledges", "Obligations", "Cover"].map((head) => figure(head));
  const lines = found(cover.lines, names).toSorted((one, other) => isCalled(other) - isCalled(one));
  const allPledges = cover.lines.flatMap((line) => line.pledges.map((pledge) => ({ ...pledge, line })));
  const pledges = found(allPledges, ({ line, account, asset }) => [...names(line), account, symbol(asset)]);
  return {
    "#lines > div": listing("lines", ["Creditor", "Debtor", ...values, "Status"], lines, cellsOfLine, none),
    "#pledges > div": listing("pledges", ["Creditor", "Debtor", "Account", figure("Pledged")], pledges, cellsOfPledge, none),
  };
}
