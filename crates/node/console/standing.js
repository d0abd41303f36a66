// Why views timed out, who is skipped as leader, who is a suspect, who has a seat, and who leads slowly.

import { inWords, nameOf } from "./diagnosis.js";
import { $, count, html, show } from "./page.js";

const TIMEOUTS = {
  restarted: "This validator had only just started.",
  joined: "More than f others had given up on it.",
  no_proposal: "No proposal that could be voted for came in time.",
  leader_suspect: "Its leader has been caught lying, or its last turn outlasted the timers.",
  missing_batches: "The batches that its block orders did not come.",
  invalid_batches: "The batches were not what its block says, or were not signed.",
  no_quorum: "This validator voted, but no quorum of votes formed.",
};
const SKIPS = {
  absent: "The validator is silent or still starting. Deputies lead its views until it is back.",
  missed_turn: "The chain has no block for a view that it was to lead. It waits for a pardon.",
  verdict: "A majority has complained that its views take too long. It waits for a pardon.",
};
const EVICTIONS = {
  missed_turn: "It missed a turn.",
  verdict: "A majority found its views too slow.",
};
const OVERDUE = {
  lane: "A lane's batches have been left out.",
  time: "The chain's time lags.",
  certificate: "The chain carries no recent state certificate.",
  verdict: "A majority's complaints are in no block.",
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

const inUtc = (time) => new Date(time).toISOString().slice(5, 19).replace("T", " ");

function table(heads, rows, whenEmpty) {
  if (rows.length === 0) return html("p", { class: "quiet" }, whenEmpty);
  const cells = (tag, row) => row.map((cell) => html(tag, {}, cell));
  const lines = rows.map((row) => html("tr", {}, cells("td", row)));
  return html("table", {}, html("tr", {}, cells("th", heads)), lines);
}

export function showTimeouts({ given_up }, validators) {
  const rows = given_up.map(({ view, leader, reason, time }) => [
    inUtc(time),
    count(view),
    nameOf(validators, leader) ?? "not known",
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

/** A small network has no roster, and nor has one before protocol 3. */
export function showRoster(roster, validators) {
  $("#roster").hidden = !roster;
  if (!roster) return;
  const name = (id) => nameOf(validators, id) ?? `validator ${id}`;
  const warning = (text) => html("span", { "data-level": "warning" }, text);
  const { seats, lease, lapsed, standstill_blocks, overdue, evictions } = roster;
  const facts = [
    ["Seats", seats.map(name).join(", ")],
    ["Lease", lapsed ? warning("It has lapsed, so all validators lead in rotation.") : `Until view ${count(lease)}.`],
    ["Turnover", standstill_blocks ? `The seats stand still for ${count(standstill_blocks)} more blocks.` : "The seats pass on as usual."],
    ["Consent", overdue ? warning(explain(OVERDUE, overdue)) : "This validator finds nothing overdue."],
  ];
  const lines = facts.map(([head, fact]) => html("tr", {}, html("th", {}, head), html("td", {}, fact)));
  show($("#seats"), html("table", {}, lines));
  const rows = evictions.map((it) => [inUtc(it.time), count(it.view), name(it.leader), explain(EVICTIONS, it.reason)]);
  const none = "Nobody has been evicted since this validator started.";
  show($("#evictions"), table(["UTC", "View", "Leader", "Why"], rows, none));
}

/** The same bounds as those of the alert `TallyrunSlowLeader`. One missed turn is not slowness. */
const SLOW = { timesUsual: 2, atLeastMs: 300, atLeastViews: 5 };

export function showLeaders(validators) {
  const leaders = validators
    .filter(({ recently }) => recently.views > 0)
    .map(({ name, recently }) => ({ name, ...recently, ms: recently.waited_ms / recently.views }))
    .sort((a, b) => b.ms - a.ms);
  const share = (leader, field) => {
    const total = leaders.reduce((sum, other) => sum + other[field], 0);
    return `${((100 * leader[field]) / (total || 1)).toFixed(1)}%`;
  };
  const usualMs = leaders[Math.floor(leaders.length / 2)]?.ms;
  const isSlow = ({ ms, views }) =>
    views >= SLOW.atLeastViews && ms > Math.max(SLOW.timesUsual * usualMs, SLOW.atLeastMs);
  const rows = leaders.map((leader) => [
    leader.name,
    share(leader, "views"),
    share(leader, "waited_ms"),
    `${count(Math.round(leader.ms))} ms`,
    isSlow(leader) ? html("span", { "data-level": "warning" }, "slow") : "",
  ]);
  const heads = ["Leader", "Of the views", "Of the waiting", "A view lasts", ""];
  show($("#leaders"), table(heads, rows, "This validator has waited through no view yet."));
}
