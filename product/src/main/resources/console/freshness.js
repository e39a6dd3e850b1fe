import { getElement } from "./dom.js";
import { formatAge, formatSentence } from "./format.js";

// A poll takes up to 4.3 s while an office does not answer, and the next one starts 1 s later.
const MAX_CURRENT_AGE_MILLIS = 6000;
const RENDER_INTERVAL_MILLIS = 250;
const loadedAtMillis = Date.now();
let receivedAtMillis = null;
let failure = null;

export function recordResponse() {
  receivedAtMillis = Date.now();
  failure = null;
  renderFreshness();
}

export function recordFailure(error) {
  failure = error;
  renderFreshness();
}

// The mark is a class of the body, so nothing that a view draws later can remove it.
function renderFreshness() {
  const isOverdue = Date.now() - (receivedAtMillis ?? loadedAtMillis) > MAX_CURRENT_AGE_MILLIS;
  const isStale = getElement("login").hidden && (failure !== null || isOverdue);
  const age = receivedAtMillis === null ? null : formatAge(receivedAtMillis);
  document.body.classList.toggle("stale", isStale);
  getElement("data-age").textContent = age && getElement("login").hidden ? `updated ${age} ago` : "";
  getElement("stale-banner").hidden = !isStale;
  getElement("stale-age").textContent = age ? `Not current: this data is ${age} old.` : "No data.";
  const cause = formatSentence(failure?.message ?? "waiting for the agent");
  // A screen reader would announce each assignment.
  if (getElement("stale-cause").textContent !== cause) getElement("stale-cause").textContent = cause;
}

setInterval(renderFreshness, RENDER_INTERVAL_MILLIS);
document.addEventListener("visibilitychange", renderFreshness);
