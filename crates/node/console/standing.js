// Why views timed out, who is skipped as leader, and who is a suspect.

import { inWords } from "./diagnosis.js";
import { $, count, html, show } from "./page.js";

const TIMEOUTS = {
  restarted: "This validator had only just started.",
  joined: "More than f others had given up on it.",
  leader_silent: "Nothing had come from its leader lately.",
  no_proposal: "No proposal that could be voted for came in time.",
  double_proposal: "Its leader signed two blocks.",
  missing_batches: "The batches that its block orders did not come.",
  invalid_batches: "The batches were not what its block says, or were not signed.",
  no_quorum: "This validator voted, but no quorum of votes formed.",
};
const SKIPS = {
  absent: "The recent blocks all say that it is not voting. It leads again once it votes.",
  missed_turn: "The chain has no block for a view that it was to lead. It waits for a pardon.",
};
const SUSPICIONS = {
  malformed: "It sent a message of a shape that the protocol never gives one.",
  bad_signature: "It sent a signature that does not verify.",
  bad_certificate: "It sent a certificate that does not verify.",
  invalid_block: "It proposed a block that breaks the rules.",
  double_vote: "It voted for two blocks in one view.",
  double_proposal: "It proposed two blocks on one parent.",
};
const LATE = "Its batches held up votes here, so leaders are told how far this validator has them.";

/** The code is the one in the logs and the metrics. */
const explain = (reasons, code) => html("span", { title: code }, reasons[code] ?? inWords(code));

function table(heads, rows, whenEmpty) {
  if (rows.length === 0) return html("p", { class: "quiet" }, whenEmpty);
  const cells = (tag, row) => row.map((cell) => html(tag, {}, cell));
  const lines = rows.map((row) => html("tr", {}, cells("td", row)));
  return html("table", {}, html("tr", {}, cells("th", heads)), lines);
}

export function showTimeouts({ given_up }, validators) {
  const rows = given_up.map(({ view, leader, reason, time }) => [
    new Date(time).toISOString().slice(5, 19).replace("T", " "),
    count(view),
    validators[leader]?.name ?? "not known",
    explain(TIMEOUTS, reason),
  ]);
  const none = "This validator has given up on no view since it started.";
  show($("#timeouts"), table(["UTC", "View", "Leader", "Why"], rows, none));
}

export function showStandings(validators) {
  const rowsOf = (level, standing, why) =>
    validators
      .filter(why)
      .map((it) => [it.name, html("span", { "data-level": level }, standing), why(it)]);
  const rows = [
    ...rowsOf("bad", "suspect", (it) => it.misbehaviour && explain(SUSPICIONS, it.misbehaviour)),
    ...rowsOf("warning", "skipped", (it) => it.skipped && explain(SKIPS, it.skipped)),
    ...rowsOf("warning", "late", (it) => it.late_batches && LATE),
  ];
  const none = "Nobody is skipped as leader, and nobody is a suspect.";
  show($("#standings"), table(["Validator", "Is", "Why"], rows, none));
}
