// The heights in flight, and the validators with their turns as leader.

import { judge, quorumOf, voters } from "./diagnosis.js";
import { $, count, html, plural, show } from "./page.js";

const NUMBERED_BLOCKS = 6;
const DRAWN_BLOCKS = 48;
const TURN_HISTORY = 30;
/** Past this many, validators are drawn as small tiles. */
const DETAILED_VALIDATORS = 8;

const STAGES = [
  { name: "proposed", next: "committed", awaits: "a commit" },
  { name: "committed", next: "executed", awaits: "execution" },
  { name: "executed", next: "certified", awaits: "a certificate" },
];

export function showPipeline(status, backlogged) {
  const depths = STAGES.map(({ name, next }) => Math.max(status[name] - status[next], 0));
  const stages = STAGES.map(({ name, awaits }, at) => {
    const choked = backlogged && depths[at] === Math.max(...depths);
    return stage(
      name,
      status[name],
      depths[at],
      `${plural(depths[at], "block")} awaiting ${awaits}`,
      choked,
    );
  });
  const final = stage(
    "certified",
    status.certified,
    Math.min(status.certified, NUMBERED_BLOCKS),
    "proven to clients",
  );
  show($("#pipeline"), stages, final);
  show(
    $("#view"),
    `view ${count(status.view)} · ${plural(status.timeouts, "timeout")} since the start`,
  );
}

function stage(name, height, depth, caption, choked) {
  const block = (_, at) => html("span", {}, depth > NUMBERED_BLOCKS ? [] : shorten(height - at));
  return html(
    "div",
    { class: "stage", id: name, "data-tone": name, ...(choked && { "data-level": "bad" }) },
    html("h3", {}, name),
    html("b", {}, count(height)),
    html("div", { class: "blocks" }, Array.from({ length: Math.min(depth, DRAWN_BLOCKS) }, block)),
    html("p", {}, caption),
  );
}

const shorten = (height) => (height < 1e4 ? `${height}` : `…${`${height}`.slice(-3)}`);

/** For each validator, whether it led or missed a turn between one poll and the next. */
const turns = new Map();

export function recordTurns(validators) {
  for (const now of validators) {
    const { last = now, marks = Array(TURN_HISTORY).fill("") } = turns.get(now.id) ?? {};
    const missed = now.turns_missed > last.turns_missed;
    const mark = missed ? "missed" : now.turns_led > last.turns_led ? "led" : "";
    turns.set(now.id, { last: now, marks: [...marks.slice(1), mark] });
  }
}

export function showValidators(validators, status) {
  const many = validators.length > DETAILED_VALIDATORS;
  const tile = (validator) => {
    const { id, name, turns_led, turns_missed } = validator;
    const { level, state } = judge(validator);
    const leading = status.leaders[0] === id;
    const observer = validator.status !== "voting" && "observer";
    const notes = [state, observer, leading && "leading", id === status.validator && "this one"];
    const record = `${plural(turns_led, "turn")} led · ${count(turns_missed)} missed`;
    return html(
      "li",
      {
        "data-level": level,
        class: leading ? "leading" : "",
        title: `${name}: ${state}; ${record}`,
      },
      html("b", {}, many ? `${id}` : name),
      html("em", {}, notes.filter(Boolean).join(" · ")),
      html(
        "div",
        { class: "turns" },
        turns.get(id).marks.map((mark) => html("i", { class: mark })),
      ),
      html("small", {}, record),
    );
  };
  const voting = voters(validators);
  const up = voting.filter((validator) => judge(validator).level !== "bad").length;
  $("#validators").classList.toggle("many", many);
  show($("#validators"), validators.map(tile));
  show(
    $("#quorum"),
    `${up} of ${voting.length} up · a quorum is ${quorumOf(voting.length)}`,
  );
}
