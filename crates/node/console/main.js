// Polls the validator and keeps the page current.

import { get, metrics, readStatus, usePass } from "./api.js";
import { announce, announceFailure, every, onPause } from "./banner.js";
import { chart } from "./charts.js";
import { diagnose, nameOf } from "./diagnosis.js";
import { isId } from "./ids.js";
import { showLatest } from "./ledger.js";
import { showLinks } from "./links.js";
import { distrustLookup, refreshLookup, showLookup } from "./lookup.js";
import { recordTurns, showPipeline, showValidators } from "./network.js";
import { $, html, onSubmit, show } from "./page.js";
import { showLeaders, showRoster, showStandings, showTimeouts } from "./standing.js";
import { showVersions } from "./versions.js";

const STATUS_PERIOD_MS = 250;
/** Everything else is fetched with every so many statuses. */
const SLOW_EVERY = 4;
const LOOKUP_PERIOD_MS = 2000;

const seen = { polls: 0, committedAt: 0 };

async function poll() {
  const status = await readStatus();
  if (seen.polls % SLOW_EVERY === 0) {
    const pages = [get("v1/validators"), get("v1/roster"), metrics()];
    [seen.validators, seen.roster, seen.metrics] = await Promise.all(pages);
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
  showRoster(seen.roster, seen.validators);
  showLeaders(seen.validators);
  showVersions(status, seen.validators);
  announce(diagnose({ ...seen, stalledS: (performance.now() - seen.committedAt) / 1000 }));
}

function distrust() {
  seen.polls = 0;
  distrustLookup();
}

function unreachable(error) {
  distrust();
  announceFailure(error);
}

onSubmit($("#lookup"), ({ kind, id }) => {
  const plain = kind === "member" ? id.trim() : id.replaceAll(/[\s,]/g, "");
  const target = `#${isId(plain) ? "id" : kind}/${encodeURIComponent(plain)}`;
  if (location.hash === target) showLookup();
  location.hash = target;
});
onSubmit($("#pass"), ({ pass }) => {
  usePass(pass);
  showLookup();
});
onPause(distrust);

showLookup();
every(STATUS_PERIOD_MS, () => poll().catch(unreachable));
every(STATUS_PERIOD_MS * SLOW_EVERY, showLatest);
every(LOOKUP_PERIOD_MS, refreshLookup);
