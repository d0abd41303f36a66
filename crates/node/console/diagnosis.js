// The one sentence at the top: the worst thing that is true of the network right now.

import { plural, size } from "./page.js";

/** No commit for this long is a stall, whatever the delays. */
const STALL_S = 3;
/** The validator refuses submissions when a batch would wait longer than this for the links. */
const FULL_UPLINK_S = 0.2;
const NAMED = 3;

export const quorumOf = (size) => size - Math.floor((size - 1) / 3);

export const inWords = (reason) => reason.replaceAll("_", " ");

/** The list leaves out vacant seats, so an id is not a place in it. */
export const nameOf = (validators, seat) => validators.find(({ id }) => id === seat)?.name;

export const voters = (validators) => validators.filter(({ status }) => status === "voting");

/** How one validator looks from here. */
export function judge({ misbehaviour, connected, active, catching_up, skipped, late_batches }) {
  if (misbehaviour) return { level: "bad", state: `suspect (${inWords(misbehaviour)})` };
  if (!connected) return { level: "bad", state: "down" };
  if (!active) return { level: "bad", state: "silent" };
  if (catching_up) return { level: "bad", state: "catching up" };
  if (skipped) return { level: "warning", state: `skipped as leader (${inWords(skipped)})` };
  if (late_batches) return { level: "warning", state: "late with its batches" };
  return { level: "good", state: "active" };
}

export function diagnose({ status, validators: seats, metrics, stalledS }) {
  const [{ health }, validators] = [status, voters(seats)];
  const bad = (title, detail) => ({ level: "bad", title, detail });
  const at = (level) => validators.filter((validator) => judge(validator).level === level);
  const [failed, passedOver] = [at("bad"), at("warning").filter(({ skipped }) => skipped)];
  const [up, quorum] = [validators.length - failed.length, quorumOf(validators.length)];
  const connected = validators.filter((validator) => validator.connected).length;
  const behind = validators.filter((validator) => validator.catching_up);
  const votingSuspects = failed.filter((it) => it.misbehaviour && it.connected && it.active);
  const isStalled = stalledS > STALL_S;

  if (health.reason?.startsWith("this validator's chain differs")) {
    return bad(
      "Forked",
      "This validator knows of another chain, so it answers nobody. Keep its data folder, and tell all operators.",
    );
  }
  if (metrics.get("diverged")) {
    return bad(
      "Diverged",
      "This validator's state differs from the certified one, so it answers nobody. Run tallyrun audit.",
    );
  }
  // Getting a quorum connected may not end this one.
  if (health.reason?.startsWith("in doubt")) {
    return bad("In doubt", `This validator is ${health.reason}.`);
  }
  if (connected < quorum) {
    const down = validators.filter((validator) => !validator.connected);
    return bad(
      "No quorum",
      `${names(down)} down. ${connected} of ${validators.length} are connected, and it takes ${quorum} to commit.`,
    );
  }
  if (metrics.get("disk_full")) {
    return bad(
      "Disk full",
      `${size(metrics.get("disk_free_bytes"))} left. Submissions are refused until there is room.`,
    );
  }
  // A stall that waits for those who are catching up is named below, with its age.
  if (up + votingSuspects.length < quorum && !(isStalled && behind.length > 0)) {
    return bad(
      "No quorum",
      `${troubles(failed)}. ${up} of ${validators.length} are up, and it takes ${quorum} to commit.`,
    );
  }
  if (isStalled) {
    const leader = nameOf(validators, status.leaders[0]) ?? "its leader";
    // A validator that is behind has stalled alone, and then the leader is not to blame.
    let cause = `This validator says: ${health.reason}.`;
    if (health.healthy) cause = `View ${status.view} is waiting for ${leader}.`;
    if (behind.length > 0 && up < quorum) cause = `${names(behind)} catching up.`;
    // The page may have been opened long after the stall began.
    const seconds = Math.round(metrics.get("commit_age_seconds"));
    return bad("Stalled", `The last block here is ${seconds} s old. ${cause}`);
  }
  const [own, chain] = [metrics.get("lag_work_bytes"), metrics.get("uncertified_work_bytes")];
  const waiting =
    own >= chain / 2
      ? `${size(own)} of committed work is waiting for execution here`
      : `${size(chain)} of committed work is waiting for other validators to execute it`;
  if (metrics.get("backlogged")) {
    return bad("Backlog", `${waiting}. Submissions are refused until that drains.`);
  }
  if (metrics.get("uplink_backlog_seconds") > FULL_UPLINK_S) {
    return bad("Uplink full", "Batches wait too long to be sent, so submissions are refused.");
  }
  if (!health.healthy) {
    return { level: "warning", title: "Not ready", detail: health.reason };
  }
  if (failed.length > 0) {
    const spare = up > quorum ? `${up - quorum} more may fail.` : "One more failure stops it.";
    return bad(troubles(failed), `The network carries on with other leaders. ${spare}`);
  }
  if (Math.max(own, chain) > metrics.get("max_lag_work_bytes") / 2) {
    return { level: "warning", title: "Falling behind", detail: `${waiting}.` };
  }
  const resting =
    passedOver.length > 0 ? ` ${names(passedOver)} skipped as leader for now.` : "";
  return {
    level: "good",
    title: "Healthy",
    detail: `Committing and certifying, with ${plural(up, "validator")} active.${resting}`,
  };
}

function troubles(failed) {
  const states = new Set(failed.map((validator) => judge(validator).state));
  return `${names(failed)} ${[...states].join(" or ")}`;
}

function names(validators) {
  if (validators.length > NAMED) return `${validators.length} validators are`;
  const list = new Intl.ListFormat("en").format(validators.map(({ name }) => name));
  return `${list} ${validators.length === 1 ? "is" : "are"}`;
}
