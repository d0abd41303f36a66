// The latest transactions, and lookup of an account, a block, an envelope or a member.

import { WAIT, checkpointOf, get } from "./api.js";
import { amount, assetsOf, learnAssets, symbol } from "./assets.js";
import { $, capitalize, count, date, html, plural, sentence, show, table, words } from "./page.js";

const LATEST_ROWS = 8;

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

/** Shows what the address names after its `#`, so that a lookup can be linked to. */
export async function showLookup() {
  const asked = location.hash;
  const [, kind, id] = asked.match(/^#(account|block|envelope|member)\/(.+)$/) ?? [];
  $("#found").hidden = !kind;
  if (!kind) return;
  const title = html("h2", {}, `${capitalize(kind)} ${id}`, html("a", { href: "#" }, "Close"));
  show($("#found"), title, "Looking…");
  const found = await { account, block, envelope, member }
    [kind](encodeURIComponent(id))
    .catch((error) => html("p", {}, sentence(error.message)));
  if (location.hash === asked) show($("#found"), title, found);
}

async function account(id) {
  const { state, proof } = await get(`v1/accounts/${id}?${WAIT}`);
  const { height } = checkpointOf(proof);
  if (!state.account) return `There is no such account at height ${count(height)}.`;
  const { member, frozen, holdings, held } = state.account;
  const [parties] = await Promise.all([get("v1/parties"), learnAssets(holdings.map(({ asset }) => asset))]);
  return [
    facts({
      Member: link("member", member, `${member} (${parties[member]?.name})`),
      Status: frozen ? "frozen" : "open",
      "At height": link("block", height),
    }),
    table(
      ["Asset", "Balance", "Of which held"],
      holdings.map(({ asset, amount: units }) => {
        const part = held.find((it) => it.asset === asset);
        return [`${asset}`, amount(units, asset), part ? amount(part.amount, asset) : ""];
      }),
    ),
  ];
}

async function member(id) {
  const lists = ["own", "others"].map((whose) =>
    get(`v1/members/${id}/instructions?whose=${whose}&dated=true&${WAIT}`),
  );
  lists.push(get(`v1/obligations?member=${id}&${WAIT}`));
  const [parties, own, others, owed] = await Promise.all([get("v1/parties"), ...lists]);
  const party = parties[id];
  if (party?.role !== "member") return "There is no such member.";
  await learnAssets([...own, ...others, ...owed].flatMap(assetsOf));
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
  return [
    facts({
      Name: [`${party.name}  ·  `, html("a", { href: `member.html?member=${id}` }, "its own page")],
      Status: party.suspended ? "suspended" : "active",
      "Instructions kept": `${count(party.used.instructions)} of ${count(party.quotas.instructions)}`,
      Mandates: party.mandates.map(mandate).join("; ") || "none",
    }),
    pending("Its pending instructions", own),
    pending("Instructions that wait for it", others),
    owed.length > 0 ? obligations(owed) : [],
  ];
}

function obligations(listed) {
  const cells = ({ obligation }) => {
    const marked = [obligation.low, obligation.high].filter(({ mark }) => mark !== "none");
    const marks = marked.map(({ member, mark }) => `, ${mark} by member ${member}`);
    return [describeObligation(obligation), [obligation.due_since ? "due" : "open", marks]];
  };
  return [html("h2", {}, "Its obligations"), table(["What remains", "Status"], listed.map(cells))];
}

function describeObligation({ id, low, high, asset, currency, quantity, cash, ...terms }) {
  const owes = (units, of, [from, to]) =>
    units.startsWith("-")
      ? owes(units.slice(1), of, [to, from])
      : [amount(units, of), route(from.account, to.account), html("br", {})];
  const name = terms.trade ?? `net of ${plural(Number(terms.trades), "trade")}`;
  return [
    quantity === "0" ? [] : owes(quantity, asset, [low, high]),
    cash === "0" ? [] : owes(cash, currency, [high, low]),
    html("small", {}, `${name} on ${date(terms.settle_at)}  ·  ${id.slice(0, 8)}`),
  ];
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
  const [found] = await get(`v1/blocks?height=${height}&limit=1&${WAIT}`);
  if (!found) return "That height is not certified yet.";
  const rows = rowsOf(found);
  const { time, block, state_root, results_root } = checkpointOf(found.proof);
  return [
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
}

async function events(notices) {
  const all = notices.flatMap(({ member, events = [] }) =>
    events.map(({ what }) => ({ member, ...Object.values(what)[0] })),
  );
  if (all.length === 0) return [];
  await learnAssets(all.flatMap(assetsOf));
  const cells = ({ member, change, obligation, end, instruction }) => [
    link("member", member, `${member}`),
    obligation ? describeObligation(obligation) : describe("instruct_dated", instruction),
    verdict(change ?? (typeof end === "string" ? end : Object.keys(end)[0])),
  ];
  return table(["Member told", "Instruction, or what remains owed", "Event"], all.map(cells));
}

async function endings(all) {
  if (all.length === 0) return [];
  await learnAssets(all.map(({ instruction }) => instruction.asset));
  const cells = ({ instruction, reference, end }) => [
    describe("instruct", instruction),
    reference,
    verdict(typeof end === "string" ? end : Object.keys(end)[0]),
  ];
  return table(["Instruction that ended", "Reference", "How"], all.map(cells));
}

async function envelope(id) {
  const fate = await get(`v1/envelopes/${id}?wait=none`);
  if (fate === "pending") return "This validator has accepted it, and is getting it ordered.";
  if (fate.committed)
    return [
      "Committed at height ",
      link("block", fate.committed.height),
      ", and not certified yet.",
    ];
  if (!fate.certified)
    return "This validator knows nothing of it. That is no proof that it will not commit.";
  const { result, proof } = fate.certified;
  const { height } = checkpointOf(proof);
  const [found] = await get(
    `v1/blocks?height=${height}&index=${result.first_index}&limit=1&${WAIT}`,
  );
  return [
    facts({ Fate: "certified", "At height": link("block", height), Certificate: signers(proof) }),
    await transactions(rowsOf(found).filter((row) => row.envelope === result.envelope)),
  ];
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
    describe(...Object.entries(transaction)[0]),
    verdict(outcome),
    link("envelope", envelope, html("code", {}, envelope.slice(0, 8))),
  ];
  return table(["Height : index", "Transaction", "Outcome", "Envelope"], rows.map(cells));
}

const place = (height, index) => [link("block", height), html("small", {}, ` : ${index}`)];

const LEVELS = { settled: "good", matched: "good", pending: "unknown", due: "unknown" };

const verdict = (name) => html("span", { "data-level": LEVELS[name] ?? "warning" }, words(name));

const route = (from, to) => [
  html("small", {}, "  ·  "),
  link("account", from, `${from}`),
  " → ",
  link("account", to, `${to}`),
];

function describe(kind, fields) {
  const { from, to, asset, quantity, cash, currency = 0, settle_at } = fields;
  const terms = () =>
    `${amount(quantity, asset)} ${cash === "0" ? "free" : `for ${amount(cash, currency)}`}` +
    (settle_at === undefined ? "" : ` on ${date(settle_at)}`);
  if (kind === "trade" || kind === "book") return [terms(), route(from, to)];
  if (kind === "transfer") return [amount(quantity, asset), route(from, to)];
  if (kind === "sweep") return [`all ${symbol(asset)}`, route(from, to)];
  if (kind === "settle") return `settle ${plural(fields.legs.length, "obligation")}`;
  if (kind === "instruct_dated")
    return describe("instruct", { ...fields.instruction, ...fields.dated });
  if (kind === "instruct") {
    const { member, side, account, counterparty, trade, hold } = fields;
    return [
      `${side} ${terms()}`,
      html("br", {}),
      html("small", {}, `${trade}${hold ? ", hold" : ""}  ·  account `),
      link("account", account, `${account}`),
      html("small", {}, " of member "),
      link("member", member, `${member}`),
      html("small", {}, side === "deliver" ? " to " : " from "),
      link("member", counterparty, `${counterparty}`),
    ];
  }
  return [`${words(kind)} `, html("small", {}, details(fields))];
}

const details = (fields) =>
  Object.entries(fields)
    .filter(([name, value]) => name !== "proof" && value !== null)
    .map(([name, value]) =>
      typeof value === "object"
        ? `${words(name)} (${details(value)})`
        : `${words(name)} ${`${value}`.slice(0, 20)}`,
    )
    .join(", ");

const link = (kind, id, text = count(id)) => html("a", { href: `#${kind}/${id}` }, text);

const facts = (named) =>
  html(
    "dl",
    {},
    Object.entries(named).map(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]),
  );
