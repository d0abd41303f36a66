// What obligations mean for one member. The words and the sums are those of `tallyrun obligations`.

const CASH = 0;

/** What each side gains of each asset if all that remains settles, unless that is nothing. */
export function gains({ low, high, asset, currency, quantity, cash }) {
  return [
    { side: low, asset, gain: -BigInt(quantity) },
    { side: low, asset: currency, gain: BigInt(cash) },
    { side: high, asset, gain: BigInt(quantity) },
    { side: high, asset: currency, gain: -BigInt(cash) },
  ].filter(({ gain }) => gain !== 0n);
}

/** Why one that is due has not settled. Both of its accounts must have been read. */
export function reasons(obligation, books) {
  const found = [];
  const blame = (side, ours, theirs) => {
    const isOurs = side.member === books.member;
    found.push({ isOurs, text: isOurs ? `we ${ours}` : `counterparty ${theirs}` });
  };
  for (const side of [obligation.low, obligation.high]) {
    if (side.mark === "stopped") blame(side, "have stopped it", "has stopped it");
    if (side.withheld) blame(side, "withhold it", "withholds it");
    if (books.parties[side.member]?.suspended) blame(side, "are suspended", "is suspended");
    if (books.account(side.account)?.frozen) {
      blame(side, "have frozen the account", "has frozen its account");
    }
  }
  for (const { side, asset, gain } of gains(obligation)) {
    if (gain + books.available(side.account, asset) >= 0n) continue;
    const what = asset === CASH || asset !== obligation.asset ? "cash" : "securities";
    blame(side, `lack ${what}`, `lacks ${what}`);
  }
  const { low, high } = obligation;
  const ways = [[low, high], [high, low]].flatMap(([creditor, debtor]) => {
    const line = books.cover.line(creditor.member, debtor.member);
    return line ? { line, creditor, debtor } : [];
  });
  const closed = ways.find(({ line }) => line.survivor !== null);
  if (closed) blame(closed.line.survivor === low.member ? high : low, "are closed out", "is closed out");
  for (const { line, creditor, debtor } of closed ? [] : ways) {
    const own = gains(obligation).filter(({ side }) => side === debtor);
    if (books.cover.hasRoom(line, own, books.status.time)) continue;
    if (books.cover.hasCurrentPrices(line, books.status.time)) blame(debtor, "lack cover", "lacks cover");
    else blame(creditor, "have let our prices expire", "has let its prices expire");
  }
  return found;
}

/** `needs` has each own account and asset with too little for all that is due before `end`. It reads those accounts. */
export async function fundingNeeds(end, books) {
  const isSummed = ({ settle_at }) => settle_at < end;
  const obligations = books.listed.map(({ obligation }) => obligation).filter(isSummed);
  const own = obligations.flatMap(gains).filter(({ side }) => side.member === books.member);
  const debtors = new Set(netDebts(own).map(({ account }) => account));
  await books.readAccounts(debtors);
  const gainsWhenRead = (known, account) => {
    const obligation = debtors.has(account) && books.whenRead(known, account);
    return obligation ? gains(obligation).filter(({ side }) => side.account === account) : [];
  };
  const accountsOf = ({ low, high }) => [...new Set([low.account, high.account])];
  const all = [...obligations, ...books.unlisted().filter(isSummed)];
  const owed = all.flatMap((known) => accountsOf(known).flatMap((id) => gainsWhenRead(known, id)));
  const withBalance = (debt) => {
    const has = books.available(debt.account, debt.asset);
    return { ...debt, has, needs: debt.gives - debt.gets - has };
  };
  const lacking = (debts) => debts.map(withBalance).filter(({ needs }) => needs > 0n);
  const apparent = lacking(netDebts(owed));
  if (apparent.length === 0) return { needs: [] };

  const cover = await possibleCover(obligations, isSummed, books);
  const coverOf = ({ account, asset }) => cover.get(`${account} ${asset}`);
  const needs = lacking(apparent.map((debt) => ({ ...debt, gets: debt.gets + (coverOf(debt) ?? 0n) })));
  return { needs, mayNeedMore: apparent.some((debt) => coverOf(debt) !== undefined) };
}

/**
 * A trade that matches after the list makes no notice, and nothing shows whether it came before an account was read.
 * By account and asset, this is what such trades bring, without what they take.
 */
async function possibleCover(listed, isSummed, books) {
  const first = new Map(listed.map((obligation) => [obligation.id, obligation]));
  const cover = new Map();
  for (const [id, sights] of await books.readLater()) {
    const known = first.get(id) ?? sights[0].obligation;
    if (!isSummed(known)) continue;
    const growth = new Map();
    // Bookings in both directions can cancel out, and an account may have been read between them.
    let hasSeveral = false;
    for (const account of new Set([known.low.account, known.high.account])) {
      const next = sights.find(({ height }) => height > books.account(account)?.height);
      // One that settles was due when it was last seen, and could not grow.
      if (!next || next.change === "settled") continue;
      const before = books.whenRead(known, account);
      hasSeveral ||= Number(next.obligation.trades) > Number(before?.trades ?? 0) + 1;
      const undone = before ? gains(before).map((it) => ({ ...it, gain: -it.gain })) : [];
      for (const { side, asset, gain } of [...undone, ...gains(next.obligation)]) {
        const key = `${account} ${asset}`;
        if (side.account === account) growth.set(key, (growth.get(key) ?? 0n) + gain);
      }
    }
    for (const [key, gain] of growth) {
      if (gain !== 0n || hasSeveral) cover.set(key, (cover.get(key) ?? 0n) + (gain > 0n ? gain : 0n));
    }
  }
  return cover;
}

/** The sums for each account and asset in which more is given than got. */
function netDebts(allGains) {
  const sums = new Map();
  for (const { side, asset, gain } of allGains) {
    const key = `${side.account} ${asset}`;
    if (!sums.has(key)) sums.set(key, { account: side.account, asset, gives: 0n, gets: 0n });
    if (gain < 0n) sums.get(key).gives -= gain;
    else sums.get(key).gets += gain;
  }
  return [...sums.values()]
    .filter(({ gives, gets }) => gives > gets)
    .sort((one, other) => one.account - other.account || one.asset - other.asset);
}
