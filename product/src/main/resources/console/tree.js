import { createElement, createNote, getElement } from "./dom.js";
import { formatCompact } from "./format.js";
import { getSeries } from "./history.js";
import { classifyOffice, formatBacklog, formatLag, formatLastContact } from "./office.js";
import { createSparkline } from "./plot.js";

const TONES_BY_URGENCY = ["down", "behind", "unknown", "healthy"];
const nodesByName = new Map();
let renderedLayout = "";

const matchesQuery = ({ name, subscription = [] }, query) =>
  name.toLowerCase().includes(query) || subscription.some((value) => value.toLowerCase() === query);

/** Returns the subtrees with an office that matches `query`, the most urgent first. */
function createLayout(offices, status, query) {
  const layouts = offices.flatMap((office) => {
    const children = createLayout(status.offices.filter((child) => child.parent === office.name), status, query);
    if (!children.length && !matchesQuery(office, query)) return [];
    const ownRank = TONES_BY_URGENCY.indexOf(classifyOffice(office, status.problems).tone);
    return [{ name: office.name, children, rank: Math.min(ownRank, ...children.map((child) => child.rank)) }];
  });
  return layouts.sort((left, right) => left.rank - right.rank);
}

function createList(layouts) {
  return createElement("ul", {}, ...layouts.map(({ name, children }) => {
    const button = createElement("button", { className: "office", name: "office", value: name },
      createElement("strong", {}, name), createElement("small"), createElement("span"));
    nodesByName.set(name, createElement("li", {}, button, children.length ? createList(children) : null));
    return nodesByName.get(name);
  }));
}

function describeOffice(office, { tone, label }) {
  if (!office.current) return `${label} · backlog ${formatBacklog([office], formatCompact)} · last contact ${formatLastContact(office)}`;
  if (["network", "apply", "blocked"].includes(office.bottleneck)) return `${label} · ${formatBacklog([office], formatCompact)}`;
  return tone === "healthy" ? `lag ${formatLag([office])}` : label;
}

const listRouteNotes = ({ parent, uplink, fallbacks }) => [
  ...(uplink === parent ? [] : [`via ${uplink}`]),
  ...fallbacks.filter(({ state }) => ["unreachable", "refused"].includes(state)).map(({ name, state }) => `fallback ${name} ${state}`),
];

export function renderTree(status, selectedName) {
  const names = new Set(status.offices.map((office) => office.name));
  const roots = status.offices.filter((office) => !names.has(office.parent));
  const layouts = createLayout(roots, status, getElement("office-search").value.trim().toLowerCase());
  const layout = JSON.stringify(layouts, ["name", "children"]);
  // The elements are kept between updates, so that they keep the focus and lose no click.
  if (layout !== renderedLayout) {
    nodesByName.clear();
    getElement("tree").replaceChildren(layouts.length ? createList(layouts) : createNote("No office matches."));
    renderedLayout = layout;
  }
  for (const office of status.offices.filter(({ name }) => nodesByName.has(name))) {
    const node = nodesByName.get(office.name);
    const state = classifyOffice(office, status.problems);
    const [, caption, sparkline] = node.firstChild.children;
    node.className = state.tone;
    node.firstChild.ariaPressed = office.name === selectedName;
    node.classList.toggle("detour", office.uplink !== office.parent);
    caption.textContent = [describeOffice(office, state), ...(office.subscription ? ["partial"] : []), ...listRouteNotes(office)].join(" · ");
    sparkline.replaceChildren(createSparkline(getSeries(office.id)));
  }
}
