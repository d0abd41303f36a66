// Requests to the validator that served this page.

const TIMEOUT_MS = 4000;
const LONGEST_PASS = 1000;
export const WAIT = "timeout_ms=2000";

export class Refusal extends Error {
  constructor({ code, message, retry_after_ms }) {
    super(message);
    this.code = code;
    this.retryAfterMs = retry_after_ms;
  }
}

/** What no header can carry would fail every request. It is kept as a pass that is merely wrong. */
export function usePass(pasted) {
  sessionStorage.setItem("pass", pasted.trim().slice(0, LONGEST_PASS).replaceAll(/[^ -~]/g, "?"));
}

async function fetchText(path, pass) {
  try {
    const response = await fetch(path, {
      headers: pass ? { Authorization: `Bearer ${pass}` } : {},
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    return { response, text: await response.text() };
  } catch (cause) {
    const isLate = cause.name === "TimeoutError";
    throw new Error(isLate ? `no answer came within ${TIMEOUT_MS / 1000} s` : "the connection failed", { cause });
  }
}

/** It throws a `Refusal` if the validator gives a reason. */
async function request(path) {
  const pass = sessionStorage.getItem("pass");
  const { response, text } = await fetchText(path, pass);
  if (response.ok) return text;
  if (!response.headers.get("Content-Type")?.includes("json")) {
    throw new Error(`a proxy answered with the status ${response.status}`);
  }
  const problem = JSON.parse(text);
  if (pass && problem.code === "forbidden") {
    problem.message = `the pass was refused (${problem.message}). Paste a valid one, without quotes`;
  }
  throw new Refusal(problem);
}

/** Amounts come as strings, because a number would round them. */
export const get = async (path) => JSON.parse(await request(path));

/** Each sample by its name and labels, without the prefix. */
export async function metrics() {
  const samples = (await request("metrics")).matchAll(/^tallyrun_(\S+) (\S+)$/gm);
  return new Map(Array.from(samples, ([, name, value]) => [name, Number(value)]));
}

let network;

/** If the address now serves another network, nothing that the page holds is true of it, so the page begins anew. */
export async function readStatus() {
  const status = await get("v1/status");
  network ??= status.network;
  if (status.network === network) return status;
  document.body.hidden = true;
  document.title = "Tallyrun";
  location.reload();
  return new Promise(() => {});
}

export const checkpointOf = ({ links, certificate }) => links[0] ?? certificate.checkpoint;
