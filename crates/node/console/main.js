// Polls the validator and keeps the page current.

import { every, get, metrics, usePass } from "./api.js";
import { chart } from "./charts.js";
import { diagnose, nameOf } from "./diagnosis.js";
import { distrustLookup, isEnvelopeId, refreshLookup, showLatest, showLookup } from "./ledger.js";
import { showLinks } from "./links.js";
import { recordTurns, showPipeline, showValidators } from "./network.js";
import { $, html, onSubmit, show } from "./page.js";
import { showLeaders, showStandings, showTimeouts } from "./standing.js";
import { showVersions } from "./versions.js";

const STATUS_PERIOD_MS = 250;
/** Everything else is fetched with every so many statuses. */
const SLOW_EVERY = 4;
const LOOKUP_PERIOD_MS = 2000;

const seen = { polls: 0, committedAt: 0 };

async function poll() {
  const status = await get("v1/status");
  if (seen.polls % SLOW_EVERY === 0) {
    [seen.validators, seen.metrics] = await Promise.all([get("v1/validators"), metrics()]);
    recordTurns(seen.validators);
    showLinks(seen.validators);
    chart(seen.metrics);
  }
  seen.polls += 1;
  if (status.committed !== seen.status?.committed) seen.committedAt = performance.now();
  seen.status = status;

  const name = nameOf(seen.validators, status.validator) ?? "expelled";
  show($("#identity"), `${name} · ${status.release.software} · network `, html("code", {}, status.network.slice(0, 12)));
  showPipeline(status, seen.metrics.get("backlogged"));
  showValidators(seen.validators, status);
  showTimeouts(status, seen.validators);
  showStandings(seen.validators);
  showLeaders(seen.validators);
  showVersions(status, seen.validators);
  announce(diagnose({ ...seen, stalledS: (performance.now() - seen.committedAt) / 1000 }));
}

function announce({ level, title, detail }, stale = false) {
  $("main").classList.toggle("stale", stale);
  $("#diagnosis").dataset.level = level;
  show($("#diagnosis"), html("strong", {}, title), html("span", {}, detail));
  document.title = `${title} · Tallyrun`;
}

function unreachable(error) {
  distrustLookup();
  const detail = `What is shown below is old. Try another validator's console. (${error.message})`;
  announce({ level: "bad", title: "This validator is not answering", detail }, true);
}

onSubmit($("#lookup"), ({ kind, id }) => {
  const plain = kind === "member" ? id.trim() : id.replaceAll(/[\s,]/g, "");
  const target = `#${isEnvelopeId(plain) ? "envelope" : kind}/${encodeURIComponent(plain)}`;
  if (location.hash === target) showLookup();
  location.hash = target;
});
onSubmit($("#pass"), ({ pass }) => {
  usePass(pass);
  showLookup();
});
addEventListener("hashchange", showLookup);

showLookup();
every(STATUS_PERIOD_MS, () => poll().catch(unreachable));
every(STATUS_PERIOD_MS * SLOW_EVERY, showLatest);
every(LOOKUP_PERIOD_MS, refreshLookup);
