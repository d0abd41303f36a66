// Transactions, outcomes and obligations, in the command line's words and amounts.

import { amount, symbol } from "./assets.js";
import { count, date, html, plural, words } from "./page.js";

const LEVELS = { settled: "good", done: "good", matched: "good", pending: "unknown", due: "unknown" };

export const verdict = (name) => html("span", { "data-level": LEVELS[name] ?? "warning" }, words(name));

/** To a back office, "settled" is the opposite of what a cancellation or a waiver brings about. */
export const outcomeOf = ({ cancel, waive }, outcome) =>
  verdict(outcome === "settled" && (cancel || waive) ? "done" : outcome);

export const endOf = (end) => verdict(typeof end === "string" ? end : Object.keys(end)[0]);

const named = (kind, id) => [`${kind} `, link(kind, id, `${id}`)];

const route = (from, to) => [
  html("small", {}, "  ·  "),
  link("account", from, `${from}`),
  " → ",
  link("account", to, `${to}`),
];

export function describe(kind, fields) {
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
    const { member, side, account, counterparty, trade, hold, withheld } = fields;
    return [
      `${side} ${terms()}`,
      html("br", {}),
      html("small", {}, `${trade}${hold ? ", hold" : ""}${withheld ? ", withheld" : ""}  ·  account `),
      link("account", account, `${account}`),
      html("small", {}, " of member "),
      link("member", member, `${member}`),
      html("small", {}, side === "deliver" ? " to " : " from "),
      link("member", counterparty, `${counterparty}`),
    ];
  }
  return UPKEEP[kind]?.(fields) ?? words(kind);
}

const UPKEEP = {
  issue: ({ to, asset, quantity }) => [`issue ${amount(quantity, asset)} to `, named("account", to)],
  redeem: ({ from, asset, quantity }) => [`redeem ${amount(quantity, asset)} from `, named("account", from)],
  create_asset: (it) => `create ${it.symbol} with ${it.decimals} decimals for issuer ${it.issuer}`,
  open_account: ({ member }) => ["open an account for ", named("member", member)],
  freeze: ({ account }) => ["freeze ", named("account", account)],
  unfreeze: ({ account }) => ["unfreeze ", named("account", account)],
  require_consent: ({ account, on }) => [
    "let ",
    named("account", account),
    on ? " take only the deliveries that its member signs" : " take deliveries from anybody",
  ],
  turn: ({ party, name }) => `take a turn in the series "${name}" of party ${party}`,
  once: ({ party, id, until }) => `only if party ${party} has not used the id "${id}", until ${date(until)}`,
  withhold: ({ member, obligation, on }) => [
    named("member", member),
    ` ${on ? "withholds" : "releases"} obligation ${obligation}`,
  ],
  line({ member, other, credit, existing }) {
    const act = credit === null ? "remove the" : existing ? "change the" : "give a";
    const terms = credit === null ? "" : `, with a credit of ${count(BigInt(credit))} price units`;
    return [`${act} line from `, named("member", member), " to ", named("member", other), terms];
  },
  require_lines: ({ member, on }) => [
    named("member", member),
    ` takes dated trades ${on ? "only from members with its line" : "from members without its line too"}`,
  ],
  appoint_poster: ({ member, poster }) => [
    `let ${poster === null ? "no venue" : `venue ${poster}`} post the prices of `,
    named("member", member),
  ],
  prices: ({ member, number, good_until, quotes, remove }) => [
    `update ${number} of the prices of `,
    named("member", member),
    `: ${quotes.length} posted and ${remove.length} removed, and all are current until ${date(good_until)}`,
  ],
  pledge: ({ account, creditor, asset, quantity }) => [
    `pledge ${amount(quantity, asset)} in `,
    named("account", account),
    " to ",
    named("member", creditor),
  ],
  release: ({ account, creditor, asset, quantity, to }) => [
    `release ${amount(quantity, asset)} that `,
    named("account", account),
    " has pledged to ",
    named("member", creditor),
    to === account ? "" : [", and move it to ", named("account", to)],
  ],
  cancel: ({ member, counterparty, trade }) => [
    "cancel the instruction of ",
    named("member", member),
    ` for trade "${trade}" with `,
    named("member", counterparty),
  ],
  grant_mandate({ member, venue, limits: { until, cash_per_day: cash, units_per_day: units } }) {
    return [
      `let venue ${venue} trade for `,
      named("member", member),
      `, for ${cash === null ? "any cash" : amount(cash, 0)}`,
      ` and ${units === null ? "any" : count(BigInt(units))} units of securities a day`,
      `, until ${until === null ? "it is revoked" : date(until)}`,
    ];
  },
  revoke_mandate: ({ member, venue }) => [`stop venue ${venue} trading for `, named("member", member)],
  appoint({ member, venue, books, settles, currency }) {
    const powers = [books && `book (under limits, against ${symbol(currency)})`, settles && "settle"];
    const allowed = powers.filter(Boolean).join(" and ") || "neither book nor settle";
    return [`let venue ${venue} ${allowed} for `, named("member", member)];
  },
  waive({ member, obligation, mark }) {
    const acts = { none: "takes its mark off", stopped: "stops and gives up" };
    const act = mark.waived ? (mark.waived.last ? "ends" : "gives up") : acts[mark];
    return [named("member", member), ` ${act} obligation ${obligation}`];
  },
  rotate_key: ({ party, key }) => `give party ${party} the key ${key.key}`,
  set_recovery_key: ({ party, key }) => `give party ${party} the recovery key ${key.key}`,
  propose: ({ decision }) => `propose to ${describeDecision(decision)}`,
  approve: ({ motion, decision }) => `approve motion ${motion}, to ${describeDecision(decision)}`,
  withdraw: ({ motion }) => `withdraw the approval of motion ${motion}`,
  replace_credentials: ({ validator, credentials }) => `give seat ${validator} ${describeCredentials(credentials)}`,
  declare_protocol: ({ validator, protocol }) =>
    `declare that validator ${validator} supports protocol version ${protocol}`,
};

const DECISIONS = {
  admit_party: ({ name, role, key }) => `admit ${name} as ${role}, with the key ${key.key}`,
  set_quotas: ({ party, quotas: { accounts, holdings, assets, instructions, work_per_day } }) =>
    `give party ${party} quotas of ${accounts} accounts, ${holdings} holdings, ${assets} assets, ` +
    `${instructions} instructions, ${work_per_day} work a day`,
  suspend: ({ party }) => `suspend party ${party}`,
  reinstate: ({ party }) => `reinstate party ${party}`,
  close_out: ({ defaulter, survivor }) =>
    `close out member ${defaulter}, so that member ${survivor} may end their obligations and take their pledges`,
  change_governors: ({ add, remove, threshold }) =>
    `add ${list(add.map(({ key }) => key))} to the governors, remove ${list(remove)}, and let any ${threshold} decide`,
  reconfigure: ({ change }) => describeDecision(change),
  admit_observer: ({ name, credentials }) => `admit ${name} as an observer, with ${describeCredentials(credentials)}`,
  change_validators: ({ add, remove }) => `add ${list(add)} to the validators, and remove ${list(remove)}`,
  expel: ({ validator }) => `expel seat ${validator}`,
  change_validators_lowering_f: (change) => `${DECISIONS.change_validators(change)}, even if f falls to ${change.least_f}`,
  expel_lowering_f: (change) => `${DECISIONS.expel(change)}, even if f falls to ${change.least_f}`,
  set_parameters: ({ parameters }) =>
    `set the parameters to ${list(Object.entries(parameters).map((parameter) => parameter.join(" ")))}`,
  raise_protocol: ({ protocol }) => `raise the protocol version to ${protocol}`,
  set_clock: ({ ahead_ms }) => `keep block time ${ahead_ms / 1000} s ahead of true time`,
};

function describeDecision(decision) {
  const [[kind, fields]] = Object.entries(decision);
  return DECISIONS[kind]?.(fields) ?? words(kind);
}

const describeCredentials = ({ identity, voting_key, address }) =>
  `the identity key ${identity.key}, the voting key ${voting_key} and the address ${address ?? "that it has"}`;

const list = (items) => items.join(", ") || "nobody";

export const link = (kind, id, text = count(id)) => html("a", { href: `#${kind}/${id}` }, text);

/** A negative amount goes the other way. */
function flow(units, asset, from, to) {
  if (units < 0n) return flow(-units, asset, to, from);
  return units === 0n ? [] : html("div", {}, amount(units, asset), route(from.account, to.account));
}

const flows = ({ low, high, asset, currency }, quantity, cash) =>
  [flow(quantity, asset, low, high), flow(cash, currency, high, low)].flat();

/** What remains of it, and which it is. */
export function describeObligation(obligation) {
  const { id, quantity, cash, trade, trades, settle_at } = obligation;
  const owed = flows(obligation, BigInt(quantity), BigInt(cash));
  const name = trade ?? `net of ${plural(Number(trades), "trade")}`;
  return [
    owed.length > 0 ? owed : html("div", {}, "nothing"),
    html("small", {}, `${name} on ${date(settle_at)}  ·  ${id.slice(0, 8)}`),
  ];
}

/** A member that has both sides is told of each movement twice, so one account's postings are taken. */
export function describePostings({ low, high, asset }, postings) {
  const [own, other] = postings[0]?.account === low.account ? [low, high] : [high, low];
  return postings
    .filter(({ account }) => account === own.account)
    .sort((one, another) => (another.asset === asset) - (one.asset === asset))
    .map((posting) => flow(BigInt(posting.amount), posting.asset, other, own));
}
