// The latest transactions, and the cards of a block and an envelope.

import { Refusal, WAIT, checkpointOf, get } from "./api.js";
import { assetsOf, learnAssets } from "./assets.js";
import { $, html, plural, sentence, show, wrapped } from "./page.js";
import { pagedTable } from "./paging.js";
import { describe, describeObligation, describePostings, endOf, link, outcomeOf, verdict } from "./wording.js";

const LATEST_ROWS = 8;
const CARD_ROWS = 500;
export const SHORT_ID = 8;
const REMEMBERED_IDS = 10_000;
/** The pause of a card that never changes. */
export const FINAL = Infinity;

/** A validator finds an envelope only by its whole id, and a block only by its `height`, which this has for each. */
export const shownIds = new Map();

function remember(id, height) {
  shownIds.set(id, { height });
  if (shownIds.size > REMEMBERED_IDS) shownIds.delete(shownIds.keys().next().value);
}

function envelopeLink(id) {
  remember(id);
  return link("envelope", id, html("code", {}, id.slice(0, SHORT_ID)));
}

export const cardTable = (name, heads, items, cellsOf, isWhole) =>
  pagedTable({ name, heads, items, cellsOf, size: CARD_ROWS, isWhole });

export async function showLatest() {
  try {
    const latest = (await get("v1/latest")).slice(0, LATEST_ROWS);
    const none = html("p", { class: "quiet" }, "None yet.");
    await learnAssets(assetsOf(latest));
    show($("#latest"), latest.length > 0 ? transactions(latest, "latest") : none);
    $("#pass").hidden = true;
  } catch (error) {
    $("#pass").hidden = error.code !== "forbidden";
    if (error instanceof Refusal) show($("#latest"), html("p", { class: "quiet" }, sentence(error.message)));
  }
}

export const isNumber = (text) => /^\d+$/.test(text) && BigInt(text) < 2n ** 64n;

export async function block(height) {
  if (!isNumber(height) || Number(height) === 0) return { content: "A height is a whole number, from 1." };
  const [found] = await get(`v1/blocks?height=${height}&limit=1&${WAIT}`);
  if (!found) return { content: "That height is not certified yet." };
  const rows = rowsOf(found);
  const { time, block, state_root, results_root } = checkpointOf(found.proof);
  await learnAssets(assetsOf([rows, found.notices]));
  remember(block, height);
  const content = () => [
    facts({
      Time: new Date(time).toISOString(),
      Holds: `${plural(rows.length, "transaction")} in ${plural(found.results.length, "envelope")}`,
      Id: html("code", {}, block),
      "State root": html("code", {}, state_root),
      "Results root": html("code", {}, results_root),
      Certificate: signers(found.proof),
    }),
    rows.length > 0 ? transactions(rows) : [],
    endings(found.notices.flatMap((it) => it.endings)),
    events(found.notices),
  ];
  return { content, pauseMs: FINAL };
}

export function events(notices) {
  const all = notices.flatMap(({ member, events = [] }) =>
    events.map(({ what, postings }) => ({ member, postings, ...Object.values(what)[0] })),
  );
  if (all.length === 0) return [];
  const changeOf = (change, { quantity, cash }) =>
    verdict(change === "settled" && (quantity !== "0" || cash !== "0") ? "settled in part" : change);
  const cells = ({ member, postings, change, obligation, end, instruction }) => [
    link("member", member, `${member}`),
    ...(obligation
      ? [changeOf(change, obligation), describePostings(obligation, postings), describeObligation(obligation)]
      : [endOf(end), "", describe("instruct_dated", instruction)]),
  ];
  return cardTable("events", ["Member told", "Event", "What moved", "Instruction, or what has not settled"], all, cells);
}

export function endings(all) {
  if (all.length === 0) return [];
  const cells = ({ instruction, reference, end }) => [
    describe("instruct", instruction),
    wrapped(reference),
    endOf(end),
  ];
  return cardTable("endings", ["Instruction that ended", "Reference", "How"], all, cells);
}

/** There is no card if the validator knows no such envelope. */
export async function envelope(id) {
  const title = `Envelope ${id}`;
  const fate = await get(`v1/envelopes/${id}?wait=none`);
  if (fate === "pending") return { title, content: "This validator has accepted it, and is getting it ordered." };
  if (fate.committed) {
    const content = () => ["Committed at height ", link("block", fate.committed.height), ", and not certified yet."];
    return { title, content };
  }
  if (!fate.certified) return undefined;
  const { result, proof } = fate.certified;
  const { height } = checkpointOf(proof);
  const [found] = await get(
    `v1/blocks?height=${height}&index=${result.first_index}&limit=1&${WAIT}`,
  );
  const rows = rowsOf(found).filter((row) => row.envelope === result.envelope);
  await learnAssets(assetsOf(rows));
  const content = () => [
    facts({ Fate: "certified", "At height": link("block", height), Certificate: signers(proof) }),
    transactions(rows),
  ];
  return { title, content, pauseMs: FINAL };
}

function signers({ certificate }) {
  const bits = certificate.quorum.signers.map((byte) => byte.toString(2)).join("");
  return `signed by ${plural(bits.replaceAll("0", "").length, "validator")}`;
}

function rowsOf({ results, envelopes, proof }) {
  const { height } = checkpointOf(proof);
  return results.slice(results.length - envelopes.length).flatMap((result, at) =>
    envelopes[at].content.entries.map(({ transaction }, position) => ({
      height,
      index: result.first_index + position,
      envelope: result.envelope,
      transaction,
      outcome: result.outcomes[position],
    })),
  );
}

function transactions(rows, name = "transactions") {
  const cells = ({ height, index, envelope, transaction, outcome }) => [
    place(height, index),
    html("div", { class: "wrapped" }, describe(...Object.entries(transaction)[0])),
    outcomeOf(transaction, outcome),
    envelopeLink(envelope),
  ];
  return cardTable(name, ["Height : index", "Transaction", "Outcome", "Envelope"], rows, cells);
}

export const place = (height, index) => [link("block", height), html("small", {}, ` : ${index}`)];

export const facts = (named) =>
  html(
    "dl",
    {},
    Object.entries(named).map(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]),
  );
