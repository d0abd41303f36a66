// The card that shows what the address names after its `#`, so that a lookup can be linked to.

import { Refusal } from "./api.js";
import { troubleOf } from "./banner.js";
import { byId } from "./ids.js";
import { FINAL, block } from "./ledger.js";
import { account, member } from "./members.js";
import { $, capitalize, html, sentence, show } from "./page.js";
import { forgetPages, onPaging } from "./paging.js";

/**
 * Each reads a card. Its `content` is a text, or a function that draws it. It may have a `title`, the height `asOf`,
 * and the `pauseMs` before it is read again.
 */
const READERS = { account, block, member, id: byId, envelope: byId };

let lookup;

export function showLookup() {
  const [, kind, text] = location.hash.match(/^#(account|block|envelope|id|member)\/(.+)$/) ?? [];
  $("#found").hidden = !kind;
  lookup = kind && { kind, id: decoded(text), readAgainAt: 0, card: { content: "Looking…" } };
  if (!lookup) return;
  forgetPages();
  drawCard();
  $("#found").scrollIntoView({ block: "nearest" });
  refreshLookup();
}

function decoded(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

export async function refreshLookup() {
  const asked = lookup;
  if (!asked || asked.isReading || Date.now() < asked.readAgainAt) return;
  asked.isReading = true;
  asked.card = await READERS[asked.kind](asked.id).catch(failure);
  asked.isReading = false;
  asked.readAgainAt = Date.now() + (asked.card.pauseMs ?? 0);
  if (asked === lookup) drawCard();
}

/** After an outage nothing that can change is taken for current, however long its pause. */
export function distrustLookup() {
  if (lookup && lookup.readAgainAt !== FINAL) lookup.readAgainAt = 0;
}

function failure(error) {
  const isAboutTheLookup = error instanceof Refusal && error.code !== "catching_up";
  if (isAboutTheLookup) return { content: sentence(error.message) };
  return { content: `${troubleOf(error).title}. ${sentence(error.message)} Trying again.` };
}

/** The height has an element of its own, so that the reader's selection outlasts a new one. */
function drawCard() {
  const { title = `${capitalize(lookup.kind)} ${lookup.id}`, content, asOf } = lookup.card;
  show($("#found > h2"), html("span", {}, title), html("a", { href: "#" }, "Close"));
  show($("#found > div"), typeof content === "function" ? content() : content);
  show($("#found > p"), asOf ? ["As of height ", asOf(), "."] : []);
}

onPaging(drawCard);
addEventListener("hashchange", showLookup);
// A link to the card that is open changes no address.
document.addEventListener("click", ({ target }) => {
  if (lookup && target.closest("a")?.hash === location.hash) $("#found").scrollIntoView({ block: "nearest" });
});
