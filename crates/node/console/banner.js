// The sentence at the top of a page, which is also the tab's title, and the polling that keeps it true.

import { Refusal } from "./api.js";
import { $, html, sentence, show } from "./page.js";

const PAUSED = { level: "unknown", title: "Paused", detail: "This page reads nothing while it is hidden." };
const OLD = "What is shown below is old. Try another validator's console.";

/** A browser slows or freezes a hidden tab's timers, so such a tab could not keep any claim current. */
export function announce(diagnosis, isStale = false) {
  const { level, title, detail } = document.hidden ? PAUSED : diagnosis;
  $("main").classList.toggle("stale", isStale || document.hidden);
  $("#diagnosis").dataset.level = level;
  show($("#diagnosis"), html("strong", {}, title), html("span", {}, detail));
  document.title = `${title} · Tallyrun`;
}

/** What a request's failure says of the validator. */
export function troubleOf(error) {
  if (!(error instanceof Refusal)) return { level: "bad", title: "This validator is not answering" };
  if (error.code === "catching_up") {
    const state = error.message.startsWith("starting") ? "starting" : "catching up";
    return { level: "warning", title: `This validator is ${state}` };
  }
  return { level: "bad", title: "This validator refuses to answer" };
}

export function announceFailure(error) {
  announce({ ...troubleOf(error), detail: `${sentence(error.message)} ${OLD}` }, true);
}

const distrusters = [];

/** `distrust` is called while the page is hidden, so that it can forget what will be old when it is shown again. */
export const onPause = (distrust) => distrusters.push(distrust);

function pause() {
  announce(PAUSED);
  for (const distrust of distrusters) distrust();
}

document.addEventListener("visibilitychange", () => document.hidden && pause());

/** Calls `step` for ever, but not while nobody is looking. */
export async function every(periodMs, step) {
  for (;;) {
    const period = new Promise((resolve) => setTimeout(resolve, periodMs));
    if (document.hidden) pause();
    else await step();
    await period;
  }
}
