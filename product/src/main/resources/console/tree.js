import { createElement, createNote, getElement } from "./dom.js";
import { formatCompact } from "./format.js";
import { getSeries } from "./history.js";
import { classifyOffice, formatBacklog, formatLag, formatLastContact } from "./office.js";
import { createSparkline } from "./plot.js";

const TONES_BY_URGENCY = ["down", "behind", "unknown", "healthy"];
const MAX_UNFOLDED_OFFICE_COUNT = 50;
const MAX_UNFOLDED_LEAF_COUNT = 2;
const MAX_UNFOLDED_SUBTREE_COUNT = 8;
const nodesByName = new Map();
const expandedFolds = new Set();
let renderedLayout = "";

const isLarge = (status) => status.offices.length > MAX_UNFOLDED_OFFICE_COUNT;

export const isFolded = (status) => isLarge(status) && !getElement("show-all").checked;

export const toggleFold = (name) => expandedFolds.delete(name) || expandedFolds.add(name);

const matchesQuery = ({ name, subscription = [] }, query) =>
  name.toLowerCase().includes(query) || subscription.some((value) => value.toLowerCase() === query);

/** Returns the subtrees with an office that matches `query`, the most urgent first. A subtree's `states` are distinct. */
function createLayout(offices, status, query) {
  const layouts = offices.flatMap((office) => {
    const children = createLayout(status.offices.filter((child) => child.parent === office.name), status, query);
    if (!children.length && !matchesQuery(office, query)) return [];
    const { tone, label } = classifyOffice(office, status);
    return [{
      name: office.name,
      children,
      rank: Math.min(TONES_BY_URGENCY.indexOf(tone), ...children.map((child) => child.rank)),
      offices: [office, ...children.flatMap((child) => child.offices)],
      states: [...new Set([[label, ...listRouteNotes(office)].join(" · "), ...children.flatMap((child) => child.states)])],
    }];
  });
  return layouts.sort((left, right) => left.rank - right.rank);
}

/** Replaces sibling subtrees whose offices all have the same state by a fold, whose children they are while it is expanded. */
function foldLayout(layouts) {
  const groups = Map.groupBy(layouts, ({ name, offices, states }) =>
    (states.length > 1 ? name : `${offices[0].parent} ${offices.length > 1} ${states[0]}`));
  return [...groups].flatMap(([name, similar]) => {
    const members = similar.map((layout) => ({ ...layout, children: foldLayout(layout.children) }));
    if (similar.length <= (similar[0].children.length ? MAX_UNFOLDED_SUBTREE_COUNT : MAX_UNFOLDED_LEAF_COUNT)) return members;
    const offices = similar.flatMap((layout) => layout.offices);
    return [{ ...similar[0], name, isFold: true, offices, children: expandedFolds.has(name) ? members : [] }];
  });
}

function createList(layouts) {
  return createElement("ul", {}, ...layouts.map(({ name, isFold, children }) => {
    const button = createElement("button", { className: "office", name: isFold ? "fold" : "office", value: name },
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

function updateNodes(layouts, status, selectedName) {
  for (const { name, isFold, offices, states, children } of layouts) {
    const [office] = offices;
    const node = nodesByName.get(name);
    const state = classifyOffice(office, status);
    const [title, caption, sparkline] = node.firstChild.children;
    node.className = state.tone;
    node.classList.toggle("detour", office.uplink !== office.parent);
    if (isFold) {
      node.firstChild.ariaExpanded = children.length > 0;
      title.textContent = `${offices.length} offices`;
      caption.textContent = `${states[0]} · lag ${formatLag(offices)}`;
    } else {
      node.firstChild.ariaPressed = name === selectedName;
      caption.textContent = [describeOffice(office, state), ...(office.subscription ? ["partial"] : []), ...listRouteNotes(office)].join(" · ");
      sparkline.replaceChildren(createSparkline(getSeries(office.id)));
    }
    updateNodes(children, status, selectedName);
  }
}

export function renderTree(status, selectedName) {
  const names = new Set(status.offices.map((office) => office.name));
  const roots = status.offices.filter((office) => !names.has(office.parent));
  const query = getElement("office-search").value.trim().toLowerCase();
  const matches = createLayout(roots, status, query);
  const layouts = isFolded(status) && !query ? foldLayout(matches) : matches;
  const layout = JSON.stringify(layouts, ["name", "children"]);
  getElement("show-all-label").hidden = !isLarge(status);
  // The elements are kept between updates, so that they lose no click.
  if (layout !== renderedLayout) {
    const focusedName = document.activeElement.closest("#tree button")?.value;
    nodesByName.clear();
    getElement("tree").replaceChildren(layouts.length ? createList(layouts) : createNote("No office matches."));
    nodesByName.get(focusedName)?.firstChild.focus({ preventScroll: true });
    renderedLayout = layout;
  }
  updateNodes(layouts, status, selectedName);
}
