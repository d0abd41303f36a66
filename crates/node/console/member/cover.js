// The lines that a member gives or is given. The words and the values are those of `tallyrun cover`.

import { WAIT } from "../api.js";
import { amount } from "../assets.js";
import { pages, patiently } from "../lists.js";
import { count } from "../page.js";

const CASH = 0;
/** The unit in which the command line posts prices. */
const USUAL_CASH_BID = 1_000_000_000n;
const NO_QUOTE = { bid: 0n, ask: 2n ** 64n - 1n };

export class Cover {
  /** By creditor. */
  #prices = new Map();

  static async read(member) {
    const cover = new Cover();
    cover.lines = await pages(`v1/lines?member=${member}`, ({ creditor, debtor }) => `&after=${creditor}-${debtor}`);
    cover.items = cover.lines.length;
    for (const creditor of new Set(cover.lines.map((line) => line.creditor))) {
      const { terms, quotes } = (await patiently(`v1/members/${creditor}/prices?${WAIT}`)).prices;
      const exact = quotes.map(({ asset, bid, ask }) => [asset, { bid: BigInt(bid), ask: BigInt(ask) }]);
      cover.#prices.set(creditor, { goodUntil: terms.good_until, quotes: new Map(exact) });
      cover.items += quotes.length;
    }
    return cover;
  }

  get marginCalls() {
    return this.lines.filter(isCalled);
  }

  line(creditor, debtor) {
    return this.lines.find((line) => line.creditor === creditor && line.debtor === debtor);
  }

  hasCurrentPrices({ creditor }, now) {
    return now <= this.#prices.get(creditor).goodUntil;
  }

  /** Whether the line has room for the debtor to get these gains, each of an asset. */
  hasRoom(line, gains, now) {
    const { quotes } = this.#prices.get(line.creditor);
    const worth = ({ asset, gain }) => gain * (quotes.get(asset) ?? NO_QUOTE)[gain < 0n ? "ask" : "bid"];
    const taken = gains.reduce((sum, it) => sum + worth(it), 0n);
    if (line.credit === null || taken <= 0n) return true;
    return this.hasCurrentPrices(line, now) && taken <= BigInt(line.cover);
  }

  /** One of the line's values in cash. It is rounded down, so that a margin call is never shown as less than it is. */
  inCash(line, value) {
    const { quotes } = this.#prices.get(line.creditor);
    const [units, bid] = [BigInt(value), quotes.size > 0 ? quotes.get(CASH)?.bid : USUAL_CASH_BID];
    if (!bid) return `${count(units)} price units`;
    return units < 0n ? `-${amount((bid - 1n - units) / bid, CASH)}` : amount(units / bid, CASH);
  }
}

export const isCalled = ({ cover }) => BigInt(cover) < 0n;
