// The cards of an account and a member.

import { WAIT, checkpointOf, get, readStatus } from "./api.js";
import { amount, assetsOf, learnAssets } from "./assets.js";
import { cardTable, facts, isNumber, place } from "./ledger.js";
import { MOST_ITEMS, areComplete, findMember, isComplete, listsOf, pauseMsAfter } from "./lists.js";
import { count, date, html, wrapped } from "./page.js";
import { describe, describeObligation, link } from "./wording.js";

export async function account(id) {
  if (!isNumber(id)) return { content: "An account's id is a whole number, such as 100." };
  const { state, proof } = await get(`v1/accounts/${id}?${WAIT}`);
  const asOf = () => link("block", checkpointOf(proof).height);
  if (!state.account) return { content: "There is no such account.", asOf };
  const { member, frozen, needs_consent, holdings, held } = state.account;
  const [parties] = await Promise.all([get("v1/parties"), learnAssets(holdings.map(({ asset }) => asset))]);
  const cells = ({ asset, amount: units }) => {
    const part = held.find((hold) => hold.asset === asset);
    return [`${asset}`, amount(units, asset), part ? amount(part.amount, asset) : ""];
  };
  const content = () => [
    facts({
      Member: link("member", member, `${member} (${parties[member]?.name})`),
      Status: frozen ? "frozen" : needs_consent ? "open, deliveries need consent" : "open",
    }),
    cardTable("holdings", ["Asset", "Balance", "Of which held"], holdings, cells),
  ];
  return { content, asOf };
}

export async function member(name) {
  const [parties, { executed }] = await Promise.all([get("v1/parties"), readStatus()]);
  const id = findMember(parties, name);
  if (id === undefined) return { content: "There is no such member." };
  const party = parties[id];
  const lists = await listsOf(id);
  const { listed, own, others } = lists;
  await learnAssets(assetsOf(lists));
  const content = () => [
    facts({
      Name: [`${party.name}  ·  `, html("a", { href: `member.html?member=${id}` }, "its own page")],
      Status: party.suspended ? "suspended" : "active",
      "Instructions kept": `${count(party.used.instructions)} of ${count(party.quotas.instructions)}`,
      Mandates: party.mandates.map(mandate).join("; ") || "none",
    }),
    areComplete(lists) ? [] : html("p", {}, `Only the first ${count(MOST_ITEMS)} of each list are counted.`),
    pending("Its pending instructions", own),
    pending("Instructions that wait for it", others),
    listed.length > 0 ? [html("h2", {}, "Its obligations"), obligations(listed)] : [],
  ];
  const asOf = () => [link("block", executed), ", or a little later"];
  return { content, asOf, pauseMs: pauseMsAfter(lists) };
}

function pending(title, list) {
  const heads = ["Height : index", "Instruction", "Reference", "Valid until"];
  const cells = ({ height, index, instruction, dated, reference }) => [
    place(height, index),
    describe("instruct", { ...instruction, ...dated }),
    wrapped(reference),
    date(instruction.valid_until),
  ];
  const none = html("p", { class: "quiet" }, "None.");
  return [html("h2", {}, title), list.length === 0 ? none : cardTable(title, heads, list, cells, isComplete(list))];
}

export function obligations(listed) {
  const cells = ({ obligation }) => {
    const marked = [obligation.low, obligation.high].filter(({ mark }) => mark !== "none");
    const marks = marked.map(({ member, mark }) => `, ${mark} by member ${member}`);
    return [describeObligation(obligation), [obligation.due_since ? "due" : "open", marks]];
  };
  return cardTable("obligations", ["What remains", "Status"], listed, cells, isComplete(listed));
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
