// The tables of a member's page. Each shows those of its rows that have all the words searched for.

import { amount, symbol, symbols } from "../assets.js";
import { MOST_ITEMS, isComplete } from "../lists.js";
import { count, date, html, words, wrapped } from "../page.js";
import { pageOf, pagedTable, table } from "../paging.js";
import { fundingNeeds, gains, reasons } from "./debts.js";

const ROWS = 50;
/** Of one account, so that a large one hides no other. */
const HOLDINGS = 10;
const MOST_ACCOUNTS = 200;
const DAY_MS = 86_400_000;
const ABOUT_NETS = "Nets keep no references or trade ids. Find them by counterparty, account or symbol.";
const MAY_NEED_MORE = "Trades matched during this reading, so it is not exact, and more may be needed.";

export const quiet = (...text) => html("p", { class: "quiet" }, text);
export const figure = (...text) => html("span", { class: "amount" }, text);
export const toned = (level, text) => html("span", { "data-level": level }, text);
const lines = (all) => all.map((line) => html("div", {}, line));
export const moment = (ms) => date(ms).replace("T", " ").replace("Z", "");

/** A number, a party's name or a symbol is only found whole: member-1 is not member-12. */
function termsOf(search, parties) {
  const names = new Set([...parties.map(({ name }) => name), ...symbols()].map((it) => it.toLowerCase()));
  const wanted = search.toLowerCase().split(/\s+/).filter(Boolean);
  return wanted.map((word) => ({ word, isWhole: /^\d+$/.test(word) || names.has(word) }));
}

/** `textsOf` gives all that a row can be found by. */
function matching(rows, terms, textsOf) {
  if (terms.length === 0) return rows;
  return rows.filter((row) => {
    const text = ` ${textsOf(row).join(" ").toLowerCase()} `;
    // Any few digits are somewhere in some id.
    const isId = (word) => word.length >= 8 && row.id?.startsWith(word);
    return terms.every(({ word, isWhole }) => text.includes(isWhole ? ` ${word} ` : word) || isId(word));
  });
}

/** `found` keeps the rows that match, and `none` is what to say if there are none. */
export function searching(search, parties) {
  const terms = termsOf(search, parties);
  const none = search.trim() ? "Nothing matches the search." : "None.";
  return { terms, none, found: (rows, textsOf) => matching(rows, terms, textsOf) };
}

export function listing(name, heads, items, cellsOf, none, isWhole = true) {
  if (items.length > 0) return pagedTable({ name, heads, items, cellsOf, size: ROWS, isWhole });
  return quiet(none, isWhole ? "" : ` There may be some after the first ${count(MOST_ITEMS)}, which this page reads.`);
}

/** An obligation or an instruction from the member's side is a *deal*. */
function dealOfObligation(books, obligation, references) {
  const { id, low, high, trade, trades, settle_at, asset, currency } = obligation;
  const sides = [low, high].filter(({ member }) => member === books.member);
  const isLow = low.member === books.member;
  return {
    id,
    obligation,
    time: settle_at,
    trade: trade ?? `net of ${count(Number(trades))}`,
    reference: references[isLow ? 0 : 1],
    otherReference: references[isLow ? 1 : 0],
    counterparty: books.nameOf(isLow ? high.member : low.member),
    accounts: sides.map(({ account }) => account),
    assets: [asset, currency],
    moves: gains(obligation)
      .filter(({ side }) => sides.includes(side))
      .map(({ side, ...move }) => ({ ...move, account: side.account })),
  };
}

function dealOfInstruction(books, { instruction, dated, reference }) {
  const { member, side, account, counterparty, trade, asset, quantity, cash } = instruction;
  const isOurs = member === books.member;
  const sign = (side === "receive") === isOurs ? 1n : -1n;
  const currency = dated?.currency ?? 0;
  return {
    time: dated?.settle_at,
    trade,
    reference: isOurs ? reference : "",
    otherReference: isOurs ? "" : reference,
    counterparty: books.nameOf(isOurs ? counterparty : member),
    accounts: isOurs ? [account] : [],
    assets: [asset, currency],
    moves: [
      { asset, gain: sign * BigInt(quantity) },
      { asset: currency, gain: -sign * BigInt(cash) },
    ],
    status: isOurs ? toned("unknown", "waits for the counterparty") : toned("warning", "waits for us"),
  };
}

/** What has happened, the latest first, but for matches and falling due, which the lists show. */
function endedDeals(books) {
  const nameOf = (end) => (typeof end === "string" ? end : Object.keys(end)[0]);
  const status = (name) => toned(name.includes("settled") ? "good" : "warning", words(name));
  const ofEnding = (ending) => ({
    ...dealOfInstruction(books, ending),
    status: status(nameOf(ending.end)),
  });
  const ofEvent = ({ what, reference, postings }) => {
    if (what.instruction) {
      const { end, instruction } = what.instruction;
      return nameOf(end) === "matched" ? [] : ofEnding({ ...instruction, reference, end });
    }
    const { change, obligation } = what.obligation;
    if (change === "due" || change === "marked") return [];
    const deal = dealOfObligation(books, obligation, [reference, reference]);
    if (change !== "settled") return { ...deal, status: status(change) };
    return {
      ...deal,
      moves: postings.map(({ account, asset, amount: units }) => ({ account, asset, gain: BigInt(units) })),
      status: status(deal.moves.length > 0 ? "settled in part" : "settled"),
    };
  };
  const ofNotice = ({ endings, events = [], time }) =>
    [...endings.map(ofEnding), ...events.flatMap(ofEvent)].map((deal) => ({ ...deal, time }));
  return books.notices.flatMap(ofNotice).reverse();
}

const isNet = ({ obligation }) => obligation && !obligation.trade;

const textsOfDeal = (deal) => [
  deal.trade,
  ...deal.trade.split("@"),
  deal.reference,
  deal.otherReference,
  deal.counterparty,
  ...deal.accounts,
  ...deal.assets.map(symbol),
];

function dealTable(deals, none, { name, isWhole, when = "Settles, UTC", last = "Status", status }) {
  const moved = (deal, sign) => {
    const moves = deal.moves.filter(({ gain }) => sign * gain > 0n);
    const where = (account) =>
      deal.accounts.length > 1 ? html("small", {}, ` ${sign < 0n ? "from" : "in"} ${account}`) : [];
    return figure(lines(moves.map(({ account, asset, gain }) => [amount(sign * gain, asset), where(account)])));
  };
  const cellsOf = (deal) => [
    wrapped(deal.reference),
    wrapped(deal.trade),
    wrapped(deal.counterparty),
    deal.accounts.join(", "),
    moved(deal, -1n),
    moved(deal, 1n),
    deal.time === undefined ? "on matching" : moment(deal.time),
    status ? status(deal) : deal.status,
    html("code", {}, deal.id ?? ""),
  ];
  const terms = ["Reference", "Trade", "Counterparty", "Account", figure("We give"), figure("We get")];
  const heads = [...terms, when, last, deals.some(({ id }) => id) ? "Obligation" : ""];
  return listing(name, heads, deals, cellsOf, none, isWhole);
}

/** All that is worked out once for each reading of the books. */
export class Desk {
  static async of(books) {
    const owed = books.listed.map(({ obligation, low_reference, high_reference }) =>
      dealOfObligation(books, obligation, [low_reference, high_reference]),
    );
    const tomorrow = (Math.floor(books.status.time / DAY_MS) + 1) * DAY_MS;
    const open = owed.filter(({ obligation }) => !obligation.due_since);
    // The list is in the order of falling due.
    const hasAllFails = isComplete(owed) || open.length > 0;
    const hasAllOfToday = isComplete(owed) || owed.at(-1).time >= tomorrow;
    const ofOthers = books.others.filter(({ instruction }) => instruction.member !== books.member);
    return Object.assign(new Desk(), {
      books,
      tomorrow,
      hasAllFails,
      hasAllOfToday,
      ...(hasAllOfToday ? await fundingNeeds(tomorrow, books) : { needs: [] }),
      fails: owed.filter(({ obligation }) => obligation.due_since),
      today: open.filter(({ time }) => time < tomorrow),
      later: open.filter(({ time }) => time >= tomorrow),
      unmatched: [...ofOthers, ...books.own].map((side) => dealOfInstruction(books, side)),
      lately: endedDeals(books),
    });
  }

  /** What to show, by the selector of its place. */
  async tables(search, furtherAccounts) {
    const { terms, none } = searching(search, this.books.parties);
    const found = (deals) => matching(deals, terms, textsOfDeal);
    const searched = (name, isWhole, columns) => {
      const deals = this[name];
      const shown = found(deals);
      const hidesNets = deals.some(isNet) && !shown.some(isNet);
      return [dealTable(shown, none, { name, isWhole, ...columns }), hidesNets ? quiet(ABOUT_NETS) : []];
    };
    const { listed, own, others } = this.books;
    const fails = pageOf("fails", found(this.fails), ROWS).shown;
    const sides = fails.flatMap(({ obligation }) => [obligation.low, obligation.high]);
    await this.books.readAccounts(sides.map(({ account }) => account));
    const accounts = await this.#ownAccounts(furtherAccounts);
    // The reader may have turned the page meanwhile, and that drawing takes the place of this one.
    if (pageOf("fails", found(this.fails), ROWS).shown[0] !== fails[0]) return undefined;
    const strange = [...new Set(furtherAccounts)].slice(0, MOST_ACCOUNTS).filter((id) => !accounts.includes(id));
    const total = count(Number(this.books.parties[this.books.member].used.accounts));
    const whileOpen = { status: (deal) => lines(["matched", ...this.#marks(deal, ["waived", "stopped"])]) };
    return {
      "#fails > div": searched("fails", this.hasAllFails, { last: "Reason", status: (deal) => this.#why(deal) }),
      "#funding > div": this.#funding(terms, none),
      "#today > div": searched("today", this.hasAllOfToday, whileOpen),
      "#positions > div": [
        this.#positions(accounts, terms, none),
        strange.length > 0 ? quiet(`This member has no account ${strange.join(", ")}.`) : [],
      ],
      "#positions small": `${accounts.length} of ${total} accounts: those named on this page, and those you add`,
      "#unmatched > div": searched("unmatched", isComplete(own) && isComplete(others), {}),
      "#later > div": searched("later", isComplete(listed), whileOpen),
      "#lately > div": searched("lately", true, { when: "When, UTC" }),
    };
  }

  #marks({ obligation }, kinds) {
    const marked = [obligation.low, obligation.high].filter(({ mark }) => kinds.includes(mark));
    return marked.map(({ member, mark }) => toned("warning", `${mark} by ${this.books.nameOf(member)}`));
  }

  #why(deal) {
    // The balances may be those that its own settlement has left.
    if (this.books.hasChanged(deal.obligation)) return toned("unknown", "has just changed");
    const found = reasons(deal.obligation, this.books);
    const shown = found.map(({ isOurs, text }) => toned(isOurs ? "bad" : "warning", text));
    if (found.length === 0) shown.push(toned("unknown", "funded, and waits for a settler"));
    return lines([...shown, ...this.#marks(deal, ["waived"])]);
  }

  #funding(terms, none) {
    if (!this.hasAllOfToday) {
      const command = `tallyrun obligations ${this.books.member} --funding`;
      return quiet("There are too many obligations to sum here. Run ", html("code", {}, command), ".");
    }
    const cellsOf = ({ account, asset, gives, gets, has, needs }) => [
      `${account}`,
      ...[gives, gets, has].map((units) => figure(amount(units, asset))),
      figure(toned("bad", amount(needs, asset))),
    ];
    const rows = matching(this.needs, terms, ({ account, asset }) => [account, symbol(asset)]);
    const heads = ["Account", ...["Gives", "Gets", "Has", "Needs"].map((head) => figure(head))];
    if (!this.mayNeedMore) return listing("funding", heads, rows, cellsOf, none);
    return [listing("funding", heads, rows, cellsOf, "None for certain."), quiet(MAY_NEED_MORE)];
  }

  /** The ledger keeps no list of a member's accounts, which can be millions. */
  async #ownAccounts(further) {
    const deals = [this.fails, this.today, this.unmatched, this.later, this.lately].flat();
    const named = new Set([...further, ...deals.flatMap(({ accounts }) => accounts)]);
    const ids = [...named].slice(0, MOST_ACCOUNTS).sort((one, other) => one - other);
    await this.books.readAccounts(ids);
    return ids.filter((id) => this.books.account(id)?.member === this.books.member);
  }

  #positions(ids, terms, none) {
    const holdingsOf = (account) => {
      const { holdings } = this.books.account(account);
      const all = [...(holdings.size > 0 ? holdings : [[0, 0n]])].map(([asset, units]) => ({ account, asset, units }));
      return matching(all, terms, ({ asset }) => [account, symbol(asset)]);
    };
    const cellsOf = ({ account, asset, units }) => {
      const available = this.books.available(account, asset);
      return [
        [`${account} `, this.books.account(account).frozen ? toned("bad", "frozen") : ""],
        figure(amount(units, asset)),
        figure(units > available ? amount(units - available, asset) : ""),
        figure(amount(available, asset)),
      ];
    };
    const rowsOf = (holdings) => {
      const { shown, pager } = pageOf(`account ${holdings[0].account}`, holdings, HOLDINGS);
      return shown.map(cellsOf).concat(pager);
    };
    const accounts = ids.map(holdingsOf).filter((holdings) => holdings.length > 0);
    if (accounts.length === 0) return quiet(none);
    const { shown, pager } = pageOf("accounts", accounts, ROWS);
    const heads = ["Account", figure("Balance"), figure("Of which held"), figure("Available")];
    return [table(heads, shown.flatMap(rowsOf)), pager];
  }
}
