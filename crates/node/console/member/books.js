// Reads all that the validator has on one member.

import { WAIT, checkpointOf, get } from "../api.js";
import { assetsOf, learnAssets } from "../assets.js";
import { listsOf, patiently } from "../lists.js";

const NOTICES = 100;
const READS_AT_ONCE = 6;

/** The last ones before the number `end`. Notices never change, so the `known` are not read again. */
async function lastNotices(member, end, known) {
  const notices = known.filter(({ number }) => number >= end - NOTICES);
  let next = notices.length > 0 ? notices.at(-1).number + 1 : Math.max(0, end - NOTICES);
  while (next < end) {
    try {
      const page = await patiently(`v1/members/${member}/notices?from=${next}&${WAIT}`);
      if (page.length === 0) break;
      for (const { notice, proof } of page) {
        notices.push({ ...notice, number: next, time: checkpointOf(proof).time });
        next += 1;
      }
    } catch (error) {
      if (error.code !== "pruned") throw error;
      next = Math.ceil((next + end) / 2);
    }
  }
  return notices;
}

export class Books {
  #accounts = new Map();

  /** `earlier` are the same member's books, if there are any. */
  static async read(member, parties, earlier) {
    const [status, lists, notices] = await Promise.all([
      get("v1/status"),
      listsOf(member),
      lastNotices(member, Number(parties[member].notices), earlier?.notices ?? []),
    ]);
    await learnAssets(assetsOf([lists, notices]));
    return Object.assign(new Books(), { member, parties, status, ...lists, notices });
  }

  nameOf(member) {
    return this.parties[member]?.name ?? `member ${member}`;
  }

  async readAccounts(ids) {
    const unread = [...new Set(ids)].filter((id) => !this.#accounts.has(id));
    const readInTurn = async () => {
      while (unread.length > 0) {
        const id = unread.pop();
        const { account } = (await patiently(`v1/accounts/${id}?${WAIT}`)).state;
        this.#accounts.set(id, account && withMaps(account));
      }
    };
    await Promise.all(Array.from({ length: READS_AT_ONCE }, readInTurn));
  }

  account(id) {
    return this.#accounts.get(id);
  }

  available(id, asset) {
    const account = this.account(id);
    return (account?.holdings.get(asset) ?? 0n) - (account?.held.get(asset) ?? 0n);
  }
}

function withMaps(account) {
  const byAsset = (list) => new Map(list.map(({ asset, amount }) => [asset, BigInt(amount)]));
  return { ...account, holdings: byAsset(account.holdings), held: byAsset(account.held) };
}
