// Finds what an id of 64 digits names: an envelope, an obligation, an instruction or a block.

import { WAIT, checkpointOf, get } from "./api.js";
import { assetsOf, learnAssets } from "./assets.js";
import { FINAL, SHORT_ID, block, endings, envelope, events, facts, shownIds } from "./ledger.js";
import { findMember } from "./lists.js";
import { obligations } from "./members.js";
import { html, onSubmit } from "./page.js";
import { link } from "./wording.js";

/** A validator waits this long for an end that it does not have. */
const END_WAIT = "timeout_ms=1000";

export const isId = (text) => /^[0-9a-f]{64}$/i.test(text);

/** An obligation's end is filed under each of its members, so `text` may be an id, a slash and a member. */
export async function byId(text) {
  const [, digits, member] = text.match(/^([^/]*)\/?(.*)$/s);
  const shown = [...shownIds.keys()].filter((id) => id.startsWith(digits.toLowerCase()));
  const id = digits.length >= SHORT_ID && shown.length === 1 ? shown[0] : digits.toLowerCase();
  if (!isId(id)) {
    const short = `The first ${SHORT_ID} will do for an envelope or a block that this page has shown.`;
    return { content: `An envelope's id has 64 hexadecimal digits, as has any other. ${short}` };
  }
  const { height } = shownIds.get(id) ?? {};
  if (height) return { title: `Block ${height}`, ...(await block(`${height}`)) };
  const found = (await envelope(id)) ?? (await standing(id)) ?? (await ended(id, member));
  return found ?? unknown(id, member);
}

async function standing(id) {
  const listed = await get(`v1/obligations?id=${id}&${WAIT}`);
  if (listed.length === 0) return undefined;
  await learnAssets(assetsOf(listed));
  const { low, high } = listed[0].obligation;
  const between = () => [link("member", low.member), " and ", link("member", high.member)];
  return { title: `Obligation ${id}`, content: () => [facts({ Members: between() }), obligations(listed)] };
}

async function ended(id, memberName) {
  const member = memberName ? findMember(await get("v1/parties"), memberName) : undefined;
  const found = await get(`v1/endings/${id}?${END_WAIT}${member === undefined ? "" : `&member=${member}`}`);
  if (!found) return undefined;
  const { notice, proof } = found;
  await learnAssets(assetsOf(notice));
  const where = () => facts({ "Ended at height": link("block", checkpointOf(proof).height) });
  const own = (notice.events ?? []).filter(({ what }) => what.obligation?.obligation.id === id);
  if (own.length > 0) {
    return { title: `Obligation ${id}`, content: () => [where(), events([{ ...notice, events: own }])], pauseMs: FINAL };
  }
  const note = () => html("p", { class: "quiet" }, "It is among the ends that this notice told its member of.");
  const content = () => [where(), note(), endings(notice.endings), events([notice])];
  return { title: `Instruction ${id}`, content, pauseMs: FINAL };
}

function unknown(id, member) {
  const content = () => {
    const field = { name: "member", required: "", "aria-label": "One of its members", placeholder: "Member" };
    const form = html("form", {}, html("input", field), " ", html("button", {}, "Find its end"));
    onSubmit(form, (given) => location.assign(`#id/${id}/${encodeURIComponent(given.member.trim())}`));
    const searched = member
      ? `no obligation that stands, and none of ${member}'s that has ended`
      : "no obligation that stands, and no instruction that has ended";
    return [
      html("p", {}, `With this id, this validator finds no envelope, ${searched}. An envelope may still commit.`),
      html("p", {}, "A block is found by its height, and a pending instruction under its member."),
      html("p", {}, "For an obligation that has settled or otherwise ended, name one of its members."),
      form,
    ];
  };
  return { title: `Id ${id}`, content };
}
