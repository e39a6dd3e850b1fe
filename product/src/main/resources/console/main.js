import { callApi, isLoggedIn, logIn, logOut } from "./api.js";
import { loadConflicts } from "./conflicts.js";
import { getElement, reportErrors } from "./dom.js";
import { formatCompact } from "./format.js";
import { addPoints, getLastPointMillis } from "./history.js";
import { renderOverview } from "./overview.js";
import { renderTokens } from "./tokens.js";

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
}

async function updateStatus() {
  const response = await callApi("console/status", { after_millis: getLastPointMillis() });
  const status = response.status;
  addPoints(response.history);
  document.title = `${status.office} – Rowship`;
  getElement("own-office").textContent = `Office: ${status.office}`;
  getElement("conflict-count").hidden = !status.open_conflicts;
  getElement("conflict-count").textContent = formatCompact(status.open_conflicts);
  renderOverview(status, response.link_controls);
  if (currentView === "tokens") await renderTokens(status);
}

// A hidden tab asks for nothing, so it causes no traffic on the links.
async function pollStatus() {
  const banner = getElement("connection-error");
  try {
    if (isLoggedIn() && !document.hidden) await updateStatus();
    banner.hidden = true;
  } catch (error) {
    banner.textContent = `This page is not up to date. ${error.message}`;
    banner.hidden = !isLoggedIn();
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
getElement("logout").onclick = () => logOut().finally(() => location.reload());
addEventListener("hashchange", handleLocation);
await handleLocation();
pollStatus();
