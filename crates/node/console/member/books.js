// Reads all that the validator has on one member.

import { WAIT, checkpointOf, readStatus } from "../api.js";
import { assetsOf, learnAssets } from "../assets.js";
import { listsOf, obligationsOf, patiently } from "../lists.js";
import { Cover } from "./cover.js";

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
  /** By obligation and then by height, what remained of it after each notice since the lists' reading began. */
  #changes = new Map();
  /** By obligation, the events of those, oldest first. */
  #events = new Map();
  #nextNotice;
  #listedIds;

  /** `earlier` are the same member's books, if there are any. */
  static async read(member, parties, earlier) {
    const [status, lists, cover, notices] = await Promise.all([
      readStatus(),
      listsOf(member),
      Cover.read(member),
      lastNotices(member, Number(parties[member].notices), earlier?.notices ?? []),
    ]);
    await learnAssets(assetsOf([lists, cover.lines, notices]));
    return Object.assign(new Books(), { member, parties, status, ...lists, cover, notices });
  }

  nameOf(member) {
    return this.parties[member]?.name ?? `member ${member}`;
  }

  /** Trades may have settled since the lists were read, so this also finds out which. */
  async readAccounts(ids) {
    const unread = [...new Set(ids)].filter((id) => !this.#accounts.has(id));
    if (unread.length === 0) return;
    const read = new Map();
    const readInTurn = async () => {
      while (unread.length > 0) {
        const id = unread.pop();
        const { state, proof } = await patiently(`v1/accounts/${id}?${WAIT}`);
        read.set(id, state.account && { ...withMaps(state.account), height: checkpointOf(proof).height });
      }
    };
    await Promise.all(Array.from({ length: READS_AT_ONCE }, readInTurn));
    await this.#readChanges();
    for (const [id, account] of read) this.#accounts.set(id, account);
  }

  async #readChanges() {
    const end = Number((await patiently("v1/parties"))[this.member].notices);
    let next = this.#nextNotice ?? Number(this.parties[this.member].notices);
    while (next < end) {
      const page = await patiently(`v1/members/${this.member}/notices?from=${next}&${WAIT}`);
      if (page.length === 0) throw new Error("its latest notices are not certified");
      for (const { notice, proof } of page) this.#noteChanges(notice, checkpointOf(proof).height);
      next += page.length;
    }
    this.#nextNotice = next;
  }

  #noteChanges({ events = [] }, height) {
    for (const { change, obligation } of events.flatMap(({ what }) => what.obligation ?? [])) {
      if (!this.#changes.has(obligation.id)) {
        this.#changes.set(obligation.id, new Map());
        this.#events.set(obligation.id, []);
      }
      this.#events.get(obligation.id).push({ change, obligation, height });
      this.#changes.get(obligation.id).set(height, ends(change, obligation) ? null : obligation);
    }
  }

  /** By obligation, each sight of it after the list: in the notices, which have heights, and then in a second list. */
  async readLater() {
    const again = await obligationsOf(this.member);
    await this.#readChanges();
    const sights = new Map(this.#events);
    for (const { obligation } of again) {
      sights.set(obligation.id, [...(sights.get(obligation.id) ?? []), { obligation, height: Infinity }]);
    }
    return sights;
  }

  hasChanged({ id }) {
    return this.#changes.has(id);
  }

  /** The obligations that the notices tell of and the list lacks, each in one of its states. */
  unlisted() {
    const changed = [...this.#changes].filter(([id]) => !this.#isListed(id));
    return changed.flatMap(([, states]) => [...states.values()].find(Boolean) ?? []);
  }

  #isListed(id) {
    this.#listedIds ??= new Set(this.listed.map(({ obligation }) => obligation.id));
    return this.#listedIds.has(id);
  }

  /** What remained of an obligation when that account was read, or null if it had ended or not begun. */
  whenRead(obligation, account) {
    const { height } = this.account(account);
    const change = [...(this.#changes.get(obligation.id) ?? [])].findLast(([since]) => since <= height);
    if (change) return change[1];
    return this.#isListed(obligation.id) ? obligation : null;
  }

  account(id) {
    return this.#accounts.get(id);
  }

  available(id, asset) {
    const account = this.account(id);
    return (account?.holdings.get(asset) ?? 0n) - (account?.held.get(asset) ?? 0n);
  }
}

const ends = (change, { quantity, cash }) =>
  change === "waived" || change === "lapsed" || (change === "settled" && quantity === "0" && cash === "0");

function withMaps(account) {
  const byAsset = (list) => new Map(list.map(({ asset, amount }) => [asset, BigInt(amount)]));
  return { ...account, holdings: byAsset(account.holdings), held: byAsset(account.held) };
}
