// Keeps a member's page current. Its address has the member and the search, so that a fail can be linked to.

import { every, get, usePass } from "../api.js";
import { $, count, html, onSubmit, plural, sentence, show } from "../page.js";
import { Books, MOST_ITEMS } from "./books.js";
import { Desk, moment } from "./tables.js";

const PERIOD_MS = 2000;
/** Long lists are read less often. */
const PAUSE_FOR_EACH_MS = 1;

const address = new URL(location);
const chosen = address.searchParams.get("member");
const savedAccounts = `accounts of ${chosen}`;
let desk;
let drawings = 0;

async function refresh() {
  const parties = await get("v1/parties");
  $("#pass").hidden = true;
  const member = /^\d+$/.test(chosen) ? Number(chosen) : parties.findIndex(({ name }) => name === chosen);
  offer(parties, member);
  if (parties[member]?.role !== "member") {
    const title = chosen ? `There is no member ${chosen}` : "Choose a member";
    return announce("unknown", title, "This page then shows its fails, obligations and positions.");
  }
  desk = await Desk.of(await Books.read(member, parties, desk?.books));
  await draw();
  summarise();
  const items = desk.books.listed.length + desk.unmatched.length;
  await new Promise((resolve) => setTimeout(resolve, items * PAUSE_FOR_EACH_MS));
}

function offer(parties, member) {
  const option = ({ name, role }, id) =>
    role === "member" ? html("option", { value: id, ...(id === member && { selected: "" }) }, name) : [];
  show($("#member"), html("option", { value: "" }, "Member"), parties.map(option));
}

async function draw() {
  drawings += 1;
  const drawing = drawings;
  const further = localStorage.getItem(savedAccounts)?.match(/\b\d{1,15}\b/g) ?? [];
  const tables = await desk?.tables($("#search").value, further.map(Number));
  if (!tables || drawing !== drawings) return;
  for (const [selector, content] of Object.entries(tables)) show($(selector), content);
  $("#books").hidden = false;
}

function summarise() {
  const { books, fails, needs, today } = desk;
  const { health, time } = books.status;
  const isTroubled = needs.length > 0 || !books.isComplete || !health.healthy;
  const details = [
    books.parties[books.member].suspended && "This member is suspended.",
    needs.length > 0 && `${plural(needs.length, "position")} to fund.`,
    `${count(today.length)} still to settle today.`,
    !books.isComplete && `Only the first ${count(MOST_ITEMS)} of each list are counted and searched.`,
    `As of ${moment(time)} UTC.`,
    !health.healthy && `This validator is not healthy: ${health.reason}.`,
  ];
  const level = fails.length > 0 ? "bad" : isTroubled ? "warning" : "good";
  const state = fails.length > 0 ? plural(fails.length, "fail") : "no fails";
  announce(level, `${books.nameOf(books.member)}: ${state}`, details.filter(Boolean).join(" "));
}

function announce(level, title, detail, isStale = false) {
  $("main").classList.toggle("stale", isStale);
  $("#diagnosis").dataset.level = level;
  show($("#diagnosis"), html("strong", {}, title), html("span", {}, detail));
  document.title = `${title} · Tallyrun`;
}

function failed(error) {
  if (error.code === "forbidden") {
    $("#pass").hidden = false;
    $("#books").hidden = true;
    desk = undefined;
    return announce("warning", "A read pass is needed", sentence(error.message));
  }
  const detail = `What is shown below is old. Try another validator's console. (${error.message})`;
  announce("bad", "This validator is not answering", detail, true);
}

$("#member").addEventListener("change", ({ target }) => {
  location.search = new URLSearchParams({ member: target.value });
});
$("#search").value = address.searchParams.get("search") ?? "";
$("#search").addEventListener("input", ({ target }) => {
  address.searchParams.set("search", target.value);
  history.replaceState(null, "", address);
  draw().catch(failed);
});
$("#further input").value = localStorage.getItem(savedAccounts) ?? "";
onSubmit($("#further"), ({ accounts }) => {
  localStorage.setItem(savedAccounts, accounts);
  draw().catch(failed);
});
onSubmit($("#pass"), ({ pass }) => usePass(pass.trim()));

every(PERIOD_MS, () => refresh().catch(failed));
