// Keeps a member's page current. Its address has the member and the search, so that a fail can be linked to.

import { get, readStatus, usePass } from "../api.js";
import { announce, announceFailure, every, onPause } from "../banner.js";
import { MOST_ITEMS, areComplete, findMember, pauseMsAfter } from "../lists.js";
import { $, count, html, onSubmit, plural, sentence, show } from "../page.js";
import { forgetPages, onPaging } from "../paging.js";
import { Books } from "./books.js";
import { coverTables } from "./lines.js";
import { Desk, moment, searching } from "./tables.js";

const PERIOD_MS = 2000;

const address = new URL(location);
const chosen = address.searchParams.get("member");
const savedAccounts = `accounts of ${chosen}`;
let desk;
let readAgainAt = 0;
let drawings = 0;

async function refresh() {
  // A validator gives its status even when it refuses all else.
  const { health, time } = await readStatus();
  const parties = await get("v1/parties");
  $("#pass").hidden = true;
  const member = findMember(parties, chosen);
  offer(parties, member);
  if (member === undefined) {
    const title = chosen ? `There is no member ${chosen}` : "Choose a member";
    return announce({ level: "unknown", title, detail: "This page then shows its fails, obligations and positions." });
  }
  if (Date.now() >= readAgainAt || time >= desk.tomorrow) {
    desk = await Desk.of(await Books.read(member, parties, desk?.books));
    await draw();
    readAgainAt = Date.now() + pauseMsAfter(desk.books);
  }
  summarise(health, parties[member]);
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
  const ofCover = coverTables(desk.books, searching($("#search").value, desk.books.parties));
  for (const [selector, content] of Object.entries({ ...tables, ...ofCover })) show($(selector), content);
  $("#lines").hidden = $("#pledges").hidden = desk.books.cover.lines.length === 0;
  $("#books").hidden = false;
}

/** The arguments are current, while the books can be older. */
function summarise(health, party) {
  const { books, fails, needs, mayNeedMore, today, hasAllFails, hasAllOfToday } = desk;
  const hasNews = party.notices !== books.parties[books.member].notices;
  const mayLack = needs.length > 0 || mayNeedMore;
  const calls = books.cover.marginCalls.length;
  const isTroubled = party.suspended || mayLack || calls > 0 || !areComplete(books) || !health.healthy || hasNews;
  const details = [
    party.suspended && "This member is suspended.",
    calls > 0 && `${plural(calls, "margin call")}.`,
    needs.length > 0 && `${plural(needs.length, "position")} to fund.`,
    hasAllFails && `${hasAllOfToday ? "" : "At least "}${count(today.length)} still to settle today.`,
    !areComplete(books) && `Only the first ${count(MOST_ITEMS)} of each list are counted and searched.`,
    `As of ${moment(books.status.time)} UTC.`,
    hasNews && "There are newer notices, which the next reading will show.",
    !health.healthy && `This validator is not healthy: ${health.reason}.`,
  ];
  const level = fails.length > 0 ? "bad" : isTroubled ? "warning" : "good";
  const state = fails.length > 0 ? `${hasAllFails ? "" : "at least "}${plural(fails.length, "fail")}` : "no fails";
  announce({ level, title: `${books.nameOf(books.member)}: ${state}`, detail: details.filter(Boolean).join(" ") });
}

function distrust() {
  readAgainAt = 0;
}

function failed(error) {
  distrust();
  if (error.code === "forbidden") {
    $("#pass").hidden = false;
    $("#books").hidden = true;
    desk = undefined;
    return announce({ level: "warning", title: "A read pass is needed", detail: sentence(error.message) });
  }
  announceFailure(error);
}

$("#member").addEventListener("change", ({ target }) => {
  location.search = new URLSearchParams({ member: target.value });
});
$("#search").value = address.searchParams.get("search") ?? "";
$("#search").addEventListener("input", ({ target }) => {
  address.searchParams.set("search", target.value);
  history.replaceState(null, "", address);
  forgetPages();
  draw().catch(failed);
});
$("#further input").value = localStorage.getItem(savedAccounts) ?? "";
onSubmit($("#further"), ({ accounts }) => {
  localStorage.setItem(savedAccounts, accounts);
  draw().catch(failed);
});
onSubmit($("#pass"), ({ pass }) => usePass(pass));
onPaging(() => draw().catch(failed));
onPause(distrust);

every(PERIOD_MS, () => refresh().catch(failed));
