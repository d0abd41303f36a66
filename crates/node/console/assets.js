// The assets' symbols, and amounts with their decimals.

import { WAIT, get } from "./api.js";
import { count } from "./page.js";

let assets = [];

/** All that are named anywhere in it. */
export const assetsOf = (fields) =>
  Object.entries(fields ?? {}).flatMap(([name, value]) => {
    if (typeof value === "object") return assetsOf(value);
    return name === "asset" || name === "currency" ? [value] : [];
  });

export async function learnAssets(needed) {
  // The whole list waits for a certificate, which a network that has stalled does not make.
  if (assets.length === 0) assets = (await get("v1/genesis")).assets;
  if (needed.some((asset) => asset >= assets.length)) {
    assets = (await get(`v1/assets?${WAIT}`)).listings.map((listing) => listing.asset);
  }
}

export const symbol = (asset) => assets[asset]?.symbol ?? `of asset ${asset}`;

export const symbols = () => assets.map((asset) => asset.symbol);

export function amount(units, asset) {
  const decimals = assets[asset]?.decimals ?? 0;
  const scale = 10n ** BigInt(decimals);
  const fraction = decimals > 0 ? `.${`${BigInt(units) % scale}`.padStart(decimals, "0")}` : "";
  return `${count(BigInt(units) / scale)}${fraction} ${symbol(asset)}`;
}
