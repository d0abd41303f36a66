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

async function request(path) {
  const pass = sessionStorage.getItem("pass");
  const response = await fetch(path, {
    headers: pass ? { Authorization: `Bearer ${pass}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (response.ok) return response.text();
  const problem = await response.json();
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

/** Calls `step` for ever, but not while nobody is looking. */
export async function every(periodMs, step) {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, periodMs));
    if (!document.hidden) await step();
    await pause;
  }
}

export const checkpointOf = ({ links, certificate }) => links[0] ?? certificate.checkpoint;
