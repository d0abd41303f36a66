// This validator's link to each peer, with those that need attention first.

import { $, compact, count, html, show, size } from "./page.js";

const HEADS = [
  "Peer",
  "Round trip",
  "Packets lost",
  "Repaired by parity",
  "Sent again",
  "Never repaired",
  "May send",
  "State",
];
const SLOWDOWNS = {
  queue: "slowed, because its packets wait in a queue",
  loss: "slowed, because many packets are lost",
};
const LEVELS = ["bad", "warning", "good"];

function judge({ connected, link }) {
  if (!connected) return ["bad", link.trouble ? `down: ${link.trouble}` : "down"];
  if (link.slowed_by) return ["warning", SLOWDOWNS[link.slowed_by]];
  return ["good", "up"];
}

function row(peer) {
  const [{ link }, [level, state]] = [peer, judge(peer)];
  const cells = [
    peer.name,
    link.round_trip_ms === null ? "" : `${count(link.round_trip_ms)} ms`,
    `${compact((100 * link.packets_lost) / Math.max(link.packets_sent, 1))}%`,
    count(link.repaired_by_parity),
    count(link.repaired_by_request),
    count(link.unrepaired),
    peer.connected ? `${size(link.bytes_per_second)}/s` : "",
    html("span", { "data-level": level }, state),
  ];
  return html(
    "tr",
    {},
    cells.map((cell) => html("td", {}, cell)),
  );
}

export function showLinks(validators) {
  const rank = (peer) => LEVELS.indexOf(judge(peer)[0]);
  const peers = validators.filter(({ link }) => link).sort((a, b) => rank(a) - rank(b));
  const heads = HEADS.map((head) => html("th", {}, head));
  show($("#links"), html("table", {}, html("tr", {}, heads), peers.map(row)));
}
