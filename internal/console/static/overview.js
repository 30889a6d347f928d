import { createElement, createSpan, findElement, formatNumber, renderIfChanged, setText } from "./dom.js";
import { renderMessage, renderTable } from "./entries.js";
import { drawPlot } from "./plot.js";

/**
 * @param {number} count
 * @param {string} noun
 */
const countNoun = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

/** @param {Overview} overview */
function renderProgress(overview) {
  setText("state", overview.is_deciding ? "Deciding" : "Not deciding", overview.is_deciding ? "good" : "bad");
  setText("log-size", overview.is_deciding ? formatNumber(overview.log_size) : "–");
  setText("log-note", overview.is_deciding ? `certified at height ${formatNumber(overview.height)}` : "no recent certified header");
}

/** @param {string} note */
function renderMembersUnknown(note) {
  for (const id of ["margin", "leader"]) setText(id, "Unknown", "muted");
  for (const id of ["state-note", "margin-note", "leader-note"]) setText(id, note);
}

export function renderUnknown() {
  setText("state", "Unknown", "muted");
  renderMembersUnknown("this page is out of date");
}

/** @param {Overview} overview */
function renderHealth(overview) {
  const margin = overview.fault_margin;
  setText("state-note", `${overview.healthy_count} of ${overview.member_count} members healthy, quorum ${overview.quorum_size}`);

  const criticalSites = overview.sites.filter((site) => site.healthy_count > margin).map((site) => site.name);
  if (margin < 0) {
    setText("margin", overview.is_deciding ? "No margin" : "No quorum", "bad");
    setText("margin-note", `needs ${countNoun(-margin, "more healthy member")}`);
  } else {
    setText("margin", countNoun(margin, "more fault"), margin === 0 ? "bad" : criticalSites.length ? "warning" : "good");
    setText("margin-note", criticalSites.length ? `would halt without ${criticalSites.join(" or ")}` : "survives the loss of any one site");
  }

  const leaderSite = overview.sites.find((site) => site.members.some((member) => member.is_leader));
  setText("leader", leaderSite ? `Member ${leaderSite.members.find((member) => member.is_leader)?.id}` : "None", "");
  setText("leader-note", leaderSite ? `at ${leaderSite.name}` : "no live member has enough support");
}

/** @param {MemberView} member */
function createMember(member) {
  const state = member.is_lagging && member.state === "voting" ? "lagging" : member.state;
  return createElement("div", { className: "member", title: [member.reason, member.log_gaps].filter(Boolean).join("; ") },
    createSpan("member-id", String(member.id).padStart(2, "0")),
    createSpan(`member-state ${state}`, state),
    member.is_leader && createSpan("badge leader", "leader"),
    member.is_convicted && createSpan("badge convicted", "convicted"),
    member.log_gaps !== "" && createSpan("badge warning", "log gaps"),
    !["unreachable", "refusing"].includes(state) && createSpan("value muted", `lag ${formatNumber(member.lag_entries)}`));
}

/** @param {SiteView} site */
function createSite(site) {
  const count = createSpan("value muted", `${site.healthy_count} of ${site.members.length}`);
  return createElement("div", { className: "card site" }, createElement("h2", {}, site.name, count), ...site.members.map(createMember));
}

/** @param {Sample[]} samples */
function renderPlots(samples) {
  /** @type {(field: SampleField, label: string, unit: string) => string} */
  const formatLatest = (field, label, unit) => {
    const value = samples[samples.length - 1][field];
    return value === null ? "" : `${label}${formatNumber(value)}${unit}`;
  };
  drawPlot(findElement("rate-plot"), samples, ["entries_per_second"]);
  drawPlot(findElement("latency-plot"), samples, ["p50_ms", "p99_ms"]);
  setText("rate-value", formatLatest("entries_per_second", "", "/s"));
  setText("p50-value", formatLatest("p50_ms", "p50 ", " ms"));
  setText("p99-value", formatLatest("p99_ms", "p99 ", " ms"));
}

/** @param {Overview} overview */
export function renderOverview(overview) {
  setText("council", `${overview.name} · ${overview.council_id.slice(0, 12)}`);
  setText("reader", `Reading as ${overview.principal}`);
  renderProgress(overview);
  if (overview.reader_error) renderMembersUnknown("members tell their state only to an active key");
  else renderHealth(overview);
  renderIfChanged(findElement("sites"), overview.sites, () => overview.sites.map(createSite));
  renderPlots(overview.samples);
  if (overview.reader_error) {
    renderMessage(findElement("evidence"), "muted", "Unknown: the list needs a key that members accept.");
  } else if (overview.evidence === null) {
    renderMessage(findElement("evidence"), "bad", "The council has not listed its evidence yet.");
  } else {
    renderTable(findElement("evidence"), overview.evidence, ["Index", "Time (UTC)", "Member", "Proof of"], "No member has been convicted.");
  }
}
