// The latest transactions, and lookup of an account, a block, an envelope or a member.

import { WAIT, checkpointOf, get } from "./api.js";
import { amount, assetsOf, learnAssets } from "./assets.js";
import { MOST_ITEMS, areComplete, findMember, listsOf, pauseMsAfter } from "./lists.js";
import { $, capitalize, count, date, html, plural, sentence, show, table } from "./page.js";
import { describe, describeObligation, describePostings, endOf, link, outcomeOf, verdict } from "./wording.js";

const LATEST_ROWS = 8;
const SHORT_ID = 8;
const REMEMBERED_ENVELOPES = 10_000;
/** The pause of a card that never changes. */
const FINAL = Infinity;

/** A validator finds an envelope only by its whole id. */
const shownEnvelopes = new Set();

export const isEnvelopeId = (text) => /^[0-9a-f]{64}$/i.test(text);

function envelopeLink(id) {
  shownEnvelopes.add(id);
  if (shownEnvelopes.size > REMEMBERED_ENVELOPES) shownEnvelopes.delete(shownEnvelopes.values().next().value);
  return link("envelope", id, html("code", {}, id.slice(0, SHORT_ID)));
}

export async function showLatest() {
  try {
    const latest = (await get("v1/latest")).slice(0, LATEST_ROWS);
    const none = html("p", { class: "quiet" }, "None yet.");
    show($("#latest"), latest.length > 0 ? await transactions(latest) : none);
    $("#pass").hidden = true;
  } catch (error) {
    $("#pass").hidden = error.code !== "forbidden";
    if (error.code) show($("#latest"), html("p", { class: "quiet" }, sentence(error.message)));
  }
}

/** What the address names after its `#`, so that a lookup can be linked to. */
let lookup;

export function showLookup() {
  const [, kind, text] = location.hash.match(/^#(account|block|envelope|member)\/(.+)$/) ?? [];
  $("#found").hidden = !kind;
  lookup = kind && { kind, id: decoded(text), readAgainAt: 0 };
  if (!lookup) return;
  show($("#found > h2"), `${capitalize(kind)} ${lookup.id}`, html("a", { href: "#" }, "Close"));
  showCard({ content: "Looking…" });
  refreshLookup();
}

function decoded(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

export async function refreshLookup() {
  const asked = lookup;
  if (!asked || asked.isReading || Date.now() < asked.readAgainAt) return;
  asked.isReading = true;
  const card = await { account, block, envelope, member }[asked.kind](asked.id).catch(failure);
  asked.isReading = false;
  asked.readAgainAt = Date.now() + (card.pauseMs ?? 0);
  if (asked === lookup) showCard(card);
}

/** After an outage nothing that can change is taken for current, however long its pause. */
export function distrustLookup() {
  if (lookup && lookup.readAgainAt !== FINAL) lookup.readAgainAt = 0;
}

function failure({ code, message }) {
  const text = code ? sentence(message) : `This validator is not answering. Trying again. (${message})`;
  return { content: html("p", {}, text) };
}

/** The height has an element of its own, so that the reader's selection outlasts a new one. */
function showCard({ content, asOf }) {
  show($("#found > div"), content);
  show($("#found > p"), asOf ? ["As of height ", asOf, "."] : []);
}

const isNumber = (text) => /^\d+$/.test(text) && BigInt(text) < 2n ** 64n;

async function account(id) {
  if (!isNumber(id)) return { content: "An account's id is a whole number, such as 100." };
  const { state, proof } = await get(`v1/accounts/${id}?${WAIT}`);
  const asOf = link("block", checkpointOf(proof).height);
  if (!state.account) return { content: "There is no such account.", asOf };
  const { member, frozen, holdings, held } = state.account;
  const [parties] = await Promise.all([get("v1/parties"), learnAssets(holdings.map(({ asset }) => asset))]);
  const content = [
    facts({
      Member: link("member", member, `${member} (${parties[member]?.name})`),
      Status: frozen ? "frozen" : "open",
    }),
    table(
      ["Asset", "Balance", "Of which held"],
      holdings.map(({ asset, amount: units }) => {
        const part = held.find((it) => it.asset === asset);
        return [`${asset}`, amount(units, asset), part ? amount(part.amount, asset) : ""];
      }),
    ),
  ];
  return { content, asOf };
}

async function member(name) {
  const [parties, { executed }] = await Promise.all([get("v1/parties"), get("v1/status")]);
  const id = findMember(parties, name);
  if (id === undefined) return { content: "There is no such member." };
  const [party, lists] = [parties[id], await listsOf(id)];
  const { listed, own, others } = lists;
  await learnAssets(assetsOf(lists));
  const pending = (title, list) => [
    html("h2", {}, title),
    list.length === 0
      ? html("p", { class: "quiet" }, "None.")
      : table(
          ["Height : index", "Instruction", "Reference", "Valid until"],
          list.map(({ height, index, instruction, dated, reference }) => [
            place(height, index),
            describe("instruct", { ...instruction, ...dated }),
            reference,
            date(instruction.valid_until),
          ]),
        ),
  ];
  const content = [
    facts({
      Name: [`${party.name}  ·  `, html("a", { href: `member.html?member=${id}` }, "its own page")],
      Status: party.suspended ? "suspended" : "active",
      "Instructions kept": `${count(party.used.instructions)} of ${count(party.quotas.instructions)}`,
      Mandates: party.mandates.map(mandate).join("; ") || "none",
    }),
    areComplete(lists) ? [] : html("p", {}, `Only the first ${count(MOST_ITEMS)} of each list are counted.`),
    pending("Its pending instructions", own),
    pending("Instructions that wait for it", others),
    listed.length > 0 ? obligations(listed) : [],
  ];
  return { content, asOf: [link("block", executed), ", or a little later"], pauseMs: pauseMsAfter(lists) };
}

function obligations(listed) {
  const cells = ({ obligation }) => {
    const marked = [obligation.low, obligation.high].filter(({ mark }) => mark !== "none");
    const marks = marked.map(({ member, mark }) => `, ${mark} by member ${member}`);
    return [describeObligation(obligation), [obligation.due_since ? "due" : "open", marks]];
  };
  return [html("h2", {}, "Its obligations"), table(["What remains", "Status"], listed.map(cells))];
}

function mandate({ venue, limits, cash_today, units_today }) {
  const { until, cash_per_day: cash, units_per_day: units } = limits;
  return [
    `venue ${venue}`,
    cash === null ? "any cash" : `${amount(cash_today, 0)} of ${amount(cash, 0)} today`,
    units === null ? "any units" : `${units_today} of ${units} units today`,
    until === null ? "no end" : `until ${date(until)}`,
  ].join(", ");
}

async function block(height) {
  if (!isNumber(height) || Number(height) === 0) return { content: "A height is a whole number, from 1." };
  const [found] = await get(`v1/blocks?height=${height}&limit=1&${WAIT}`);
  if (!found) return { content: "That height is not certified yet." };
  const rows = rowsOf(found);
  const { time, block, state_root, results_root } = checkpointOf(found.proof);
  const content = [
    facts({
      Time: new Date(time).toISOString(),
      Holds: `${plural(rows.length, "transaction")} in ${plural(found.results.length, "envelope")}`,
      Id: html("code", {}, block),
      "State root": html("code", {}, state_root),
      "Results root": html("code", {}, results_root),
      Certificate: signers(found.proof),
    }),
    rows.length > 0 ? await transactions(rows) : [],
    await endings(found.notices.flatMap((it) => it.endings)),
    await events(found.notices),
  ];
  return { content, pauseMs: FINAL };
}

async function events(notices) {
  const all = notices.flatMap(({ member, events = [] }) =>
    events.map(({ what, postings }) => ({ member, postings, ...Object.values(what)[0] })),
  );
  if (all.length === 0) return [];
  await learnAssets(all.flatMap(assetsOf));
  const changeOf = (change, { quantity, cash }) =>
    verdict(change === "settled" && (quantity !== "0" || cash !== "0") ? "settled in part" : change);
  const cells = ({ member, postings, change, obligation, end, instruction }) => [
    link("member", member, `${member}`),
    ...(obligation
      ? [changeOf(change, obligation), describePostings(obligation, postings), describeObligation(obligation)]
      : [endOf(end), "", describe("instruct_dated", instruction)]),
  ];
  return table(["Member told", "Event", "What moved", "Instruction, or what has not settled"], all.map(cells));
}

async function endings(all) {
  if (all.length === 0) return [];
  await learnAssets(all.map(({ instruction }) => instruction.asset));
  const cells = ({ instruction, reference, end }) => [
    describe("instruct", instruction),
    reference,
    endOf(end),
  ];
  return table(["Instruction that ended", "Reference", "How"], all.map(cells));
}

async function envelope(text) {
  const shown = [...shownEnvelopes].filter((id) => id.startsWith(text.toLowerCase()));
  const id = text.length >= SHORT_ID && shown.length === 1 ? shown[0] : text;
  if (!isEnvelopeId(id)) {
    const short = `The first ${SHORT_ID} will do for one that this page has shown.`;
    return { content: `An envelope's id has 64 hexadecimal digits. ${short}` };
  }
  const fate = await get(`v1/envelopes/${id}?wait=none`);
  if (fate === "pending") return { content: "This validator has accepted it, and is getting it ordered." };
  if (fate.committed) {
    return { content: ["Committed at height ", link("block", fate.committed.height), ", and not certified yet."] };
  }
  if (!fate.certified) {
    return { content: "This validator knows nothing of it. That is no proof that it will not commit." };
  }
  const { result, proof } = fate.certified;
  const { height } = checkpointOf(proof);
  const [found] = await get(
    `v1/blocks?height=${height}&index=${result.first_index}&limit=1&${WAIT}`,
  );
  const content = [
    facts({ Fate: "certified", "At height": link("block", height), Certificate: signers(proof) }),
    await transactions(rowsOf(found).filter((row) => row.envelope === result.envelope)),
  ];
  return { content, pauseMs: FINAL };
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

async function transactions(rows) {
  await learnAssets(rows.flatMap(({ transaction }) => assetsOf(transaction)));
  const cells = ({ height, index, envelope, transaction, outcome }) => [
    place(height, index),
    html("div", { class: "wrapped" }, describe(...Object.entries(transaction)[0])),
    outcomeOf(transaction, outcome),
    envelopeLink(envelope),
  ];
  return table(["Height : index", "Transaction", "Outcome", "Envelope"], rows.map(cells));
}

const place = (height, index) => [link("block", height), html("small", {}, ` : ${index}`)];

const facts = (named) =>
  html(
    "dl",
    {},
    Object.entries(named).map(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]),
  );
