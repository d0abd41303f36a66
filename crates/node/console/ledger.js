// The latest transactions, and lookup of an account, a block or an envelope.

import { get } from "./api.js";
import { $, count, html, plural, show } from "./page.js";

const LATEST_ROWS = 8;
const MAX_ROWS = 500;
const WAIT = "timeout_ms=2000";

let assets = [];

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
  const [, kind, id] = asked.match(/^#(account|block|envelope)\/(.+)$/) ?? [];
  $("#found").hidden = !kind;
  if (!kind) return;
  const title = html("h2", {}, `${capitalize(kind)} ${id}`, html("a", { href: "#" }, "Close"));
  show($("#found"), title, "Looking…");
  const found = await { account, block, envelope }
    [kind](encodeURIComponent(id))
    .catch((error) => html("p", {}, sentence(error.message)));
  if (location.hash === asked) show($("#found"), title, found);
}

async function account(id) {
  const { state, proof } = await get(`v1/accounts/${id}?${WAIT}`);
  const { height } = checkpointOf(proof);
  if (!state.account) return `There is no such account at height ${count(height)}.`;
  const { member, frozen, holdings } = state.account;
  await learnAssets(holdings.map(({ asset }) => asset));
  return [
    facts({
      Member: `${member}`,
      Status: frozen ? "frozen" : "open",
      "At height": link("block", height),
    }),
    table(
      ["Asset", "Balance"],
      holdings.map((held) => [`${held.asset}`, amount(held.amount, held.asset)]),
    ),
  ];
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
  ];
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

const checkpointOf = ({ links, certificate }) => links[0] ?? certificate.checkpoint;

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
  await learnAssets(rows.map(({ transaction }) => Object.values(transaction)[0].asset ?? 0));
  const cells = ({ height, index, envelope, transaction, outcome }) => [
    [link("block", height), html("small", {}, ` : ${index}`)],
    describe(...Object.entries(transaction)[0]),
    html("span", { "data-level": outcome === "settled" ? "good" : "warning" }, words(outcome)),
    link("envelope", envelope, html("code", {}, envelope.slice(0, 8))),
  ];
  return table(["Height : index", "Transaction", "Outcome", "Envelope"], rows.map(cells));
}

function describe(kind, fields) {
  const { from, to, asset, quantity, cash } = fields;
  const route = () => [
    html("small", {}, "  ·  "),
    link("account", from, `${from}`),
    " → ",
    link("account", to, `${to}`),
  ];
  if (kind === "trade") return [`${amount(quantity, asset)} for ${amount(cash, 0)}`, route()];
  if (kind === "transfer") return [amount(quantity, asset), route()];
  if (kind === "sweep") return [`all ${symbol(asset)}`, route()];
  return [`${words(kind)} `, html("small", {}, details(fields))];
}

const details = (fields) =>
  Object.entries(fields)
    .filter(([name]) => name !== "proof")
    .map(([name, value]) =>
      typeof value === "object"
        ? `${words(name)} (${details(value)})`
        : `${words(name)} ${`${value}`.slice(0, 20)}`,
    )
    .join(", ");

async function learnAssets(needed) {
  if (needed.some((asset) => asset >= assets.length)) assets = await get("v1/assets");
}

const symbol = (asset) => assets[asset]?.symbol ?? `of asset ${asset}`;

function amount(units, asset) {
  const decimals = assets[asset]?.decimals ?? 0;
  const scale = 10n ** BigInt(decimals);
  const fraction = decimals > 0 ? `.${`${BigInt(units) % scale}`.padStart(decimals, "0")}` : "";
  return `${count(BigInt(units) / scale)}${fraction} ${symbol(asset)}`;
}

const words = (name) => name.replaceAll("_", " ");

const capitalize = (text) => text[0].toUpperCase() + text.slice(1);

const sentence = (text) => `${capitalize(text)}.`;

const link = (kind, id, text = count(id)) => html("a", { href: `#${kind}/${id}` }, text);

const facts = (named) =>
  html(
    "dl",
    {},
    Object.entries(named).map(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]),
  );

function table(heads, rows) {
  const row = (tag) => (cells) =>
    html(
      "tr",
      {},
      cells.map((cell) => html(tag, {}, cell)),
    );
  const more = rows.length - MAX_ROWS;
  return [
    html("table", {}, row("th")(heads), rows.slice(0, MAX_ROWS).map(row("td"))),
    more > 0 ? html("p", { class: "quiet" }, `And ${count(more)} more.`) : [],
  ];
}
