import { callApi, isLoggedIn, logIn, logOut } from "./api.js";
import { loadConflicts } from "./conflicts.js";
import { confirmAction } from "./dialog.js";
import { getElement, reportErrors, showMessage } from "./dom.js";
import { formatCompact } from "./format.js";
import { recordFailure, recordResponse } from "./freshness.js";
import { addPoints, getLastPointMillis } from "./history.js";
import { renderOverview } from "./overview.js";
import { clearTokens, renderTokens } from "./tokens.js";

const POLL_INTERVAL_MILLIS = 1000;
const VIEWS = ["overview", "conflicts", "tokens"];
let currentView = null;

function showView() {
  const requestedView = VIEWS.find((name) => location.hash === `#${name}`) ?? "overview";
  const view = isLoggedIn() ? requestedView : "login";
  if (view === currentView) return;
  currentView = view;
  document.querySelectorAll("main").forEach((main) => (main.hidden = main.id !== view));
  document.querySelectorAll("nav a").forEach((link) => (link.ariaCurrent = link.hash === `#${view}` ? "page" : null));
  document.querySelector("nav").hidden = getElement("logout").hidden = view === "login";
  if (view === "conflicts") loadConflicts();
  if (view === "tokens") clearTokens();
}

async function updateStatus() {
  const response = await callApi("console/status", { after_millis: getLastPointMillis() });
  const status = response.status;
  addPoints(response.history);
  document.title = `${status.office} – Rowship`;
  getElement("own-office").textContent = status.office;
  getElement("conflict-count").hidden = status.open_conflicts === 0;
  getElement("conflict-count").textContent = status.open_conflicts === null ? "?" : formatCompact(status.open_conflicts);
  renderOverview(response);
  recordResponse();
  if (currentView === "tokens") renderTokens(status);
}

// A hidden tab asks for nothing, so it causes no traffic on the links.
async function pollStatus() {
  if (isLoggedIn() && !document.hidden) {
    await updateStatus().catch(recordFailure);
    if (!isLoggedIn()) showMessage("login-message", "The login has ended, because it expired or the agent restarted.", true);
  }
  showView();
  setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

async function handleLocation() {
  if (location.hash.startsWith("#login=")) {
    const code = location.hash.slice("#login=".length);
    history.replaceState(null, "", "#overview");
    await reportErrors("login-message", () => logIn(code));
  }
  showView();
}

getElement("login-form").onsubmit = (event) => {
  event.preventDefault();
  location.hash = `login=${getElement("login-code").value.trim().split("#login=").at(-1)}`;
  event.target.reset();
};
getElement("logout").onclick = () => logOut().then(
  () => location.reload(),
  (error) => confirmAction("You are still logged in", "Log out", () => Promise.reject(error)));
addEventListener("hashchange", handleLocation);
await handleLocation();
pollStatus();
