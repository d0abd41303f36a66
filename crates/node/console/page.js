// Builds elements and formats numbers. Text from the network is only ever a text node.

export const $ = (selector) => document.querySelector(selector);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity));
  return element;
}

export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Leaves an unchanged element alone, which keeps the reader's selection. */
export function show(element, ...children) {
  const fresh = html("div", {}, children);
  if (fresh.innerHTML === element.innerHTML) return;
  const focused = element.contains(document.activeElement) && document.activeElement.closest("button[data-table]");
  element.replaceChildren(...fresh.childNodes);
  // Whoever turns pages with the keyboard stays on the button.
  const isSame = (button) => button.dataset.table === focused.dataset.table && button.textContent === focused.textContent;
  if (focused) [...element.querySelectorAll("button")].find(isSame)?.focus();
}

export const count = (value) => value.toLocaleString("en-US", { maximumFractionDigits: 0 });

export const compact = (value) =>
  value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export const duration = (seconds) =>
  seconds < 1 ? `${compact(seconds * 1000)} ms` : `${compact(seconds)} s`;

export function size(bytes) {
  if (bytes < 1000) return `${count(bytes)} B`;
  return bytes < 1e6 ? `${compact(bytes / 1e3)} kB` : `${compact(bytes / 1e6)} MB`;
}

/** Anybody can name a time beyond those that a date can stand for. */
export const date = (ms) => new Date(Number(ms)).toJSON()?.replace(/\.\d+/, "") ?? "never";

/** A text that its writer may have made long, and that must not push other columns out of view. */
export const wrapped = (text) => html("span", { class: "breaks" }, text);

export const words = (name) => name.replaceAll("_", " ");

export const capitalize = (text) => text[0].toUpperCase() + text.slice(1);

export const sentence = (text) => `${capitalize(text)}.`;

export function onSubmit(form, act) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    act(Object.fromEntries(new FormData(form)));
  });
}
