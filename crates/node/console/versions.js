// Which software each validator runs, and who is not ready for the next protocol version.

import { $, html, plural, show } from "./page.js";

const NAMED = 8;

function names(validators) {
  const rest = validators.length - NAMED;
  const named = validators.slice(0, NAMED).map(({ name }) => name);
  return named.join(", ") + (rest > 0 ? ` and ${rest} more` : "");
}

function readiness({ next_protocol: next, release }, validators) {
  if (!next) return html("p", { class: "quiet" }, "No validator has declared a newer protocol.");
  const notReady = validators.filter(({ id }) => next.not_ready.includes(id));
  if (notReady.length === 0) {
    return html("p", { "data-level": "good" }, `All are ready for protocol ${next.protocol}.`);
  }
  const due = next.has_quorum && next.protocol > release.newest_protocol;
  const outlook = next.has_quorum
    ? "A quorum is ready. The governors can raise the version once the rest are, or have lost their votes."
    : "The version cannot be raised until all are.";
  const text = `Not ready for protocol ${next.protocol}: ${names(notReady)}. ${outlook}`;
  return html("p", { "data-level": due ? "bad" : "warning" }, text);
}

export function showVersions(status, validators) {
  const groups = Map.groupBy(validators, ({ release }) => JSON.stringify(release));
  const rows = [...groups.values()].map((group) => {
    const { software = "not heard yet", newest_protocol = "" } = group[0].release ?? {};
    return [software, `${newest_protocol}`, plural(group.length, "validator"), names(group)];
  });
  const line = (tag, row) => html("tr", {}, row.map((cell) => html(tag, {}, cell)));
  const heads = line("th", ["Software", "Newest protocol", "Run by", ""]);
  show($("#protocol"), `the network uses protocol ${status.protocol}`);
  show(
    $("#versions"),
    html("table", {}, heads, rows.map((row) => line("td", row))),
    readiness(status, validators),
  );
}
