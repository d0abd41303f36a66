// Reads a member's obligations and pending instructions, page by page.

import { WAIT, get } from "./api.js";

const PAGE = 1000;
/** Of each list. A clearing house can have a million obligations, which is a job for the export. */
export const MOST_ITEMS = 50 * PAGE;
const PAUSE_FOR_EACH_MS = 1;
const TRIES = 5;

/** A long list can use up what the validator gives one address, and must then wait for its turn. */
export async function patiently(path, tries = TRIES) {
  try {
    return await get(path);
  } catch (error) {
    if (!error.retryAfterMs || tries === 1) throw error;
    await new Promise((resolve) => setTimeout(resolve, error.retryAfterMs));
    return patiently(path, tries - 1);
  }
}

export async function pages(path, after) {
  const all = [];
  for (;;) {
    const page = await patiently(`${path}&${WAIT}${all.length > 0 ? after(all.at(-1)) : ""}`);
    all.push(...page);
    if (page.length < PAGE || all.length >= MOST_ITEMS) return all;
  }
}

const pending = (member, whose) =>
  pages(
    `v1/members/${member}/instructions?whose=${whose}&dated=true`,
    ({ height, index }) => `&height=${height}&index=${index + 1}`,
  );

export const obligationsOf = (member) =>
  pages(`v1/obligations?member=${member}`, ({ place }) => `&after=${place.time}-${place.height}-${place.index}`);

export async function listsOf(member) {
  const [listed, own, others] = await Promise.all([
    obligationsOf(member),
    pending(member, "own"),
    pending(member, "others"),
  ]);
  return { listed, own, others };
}

export const isComplete = (list) => list.length < MOST_ITEMS;

export const areComplete = ({ listed, own, others }) => [listed, own, others].every(isComplete);

/** Long lists are read less often. */
export const pauseMsAfter = ({ listed, own, others, cover }) =>
  (listed.length + own.length + others.length + (cover?.items ?? 0)) * PAUSE_FOR_EACH_MS;

/** The id of the member with this number or name, if there is one. */
export function findMember(parties, text) {
  const id = /^\d+$/.test(text) ? Number(text) : parties.findIndex(({ name }) => name === text);
  return parties[id]?.role === "member" ? id : undefined;
}
