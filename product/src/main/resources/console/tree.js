import { createElement, getElement } from "./dom.js";
import { formatCompact, formatSeconds } from "./format.js";
import { getSeries } from "./history.js";
import { createSparkline } from "./plot.js";

const nodesByName = new Map();
let renderedTopology = "";

export const countBacklogRows = (office) =>
  office.apply_backlog_rows + (office.link ? office.link.from_parent.backlog_rows + office.link.to_parent.backlog_rows : 0);

/** Returns the office's CSS class and a label that says the same without color. */
export function classifyOffice(office) {
  if (office.link?.state === "disconnected") return { tone: "down", label: "link down" };
  if (!office.reachable) return { tone: "unknown", label: "unreachable" };
  if (office.bottleneck === "blocked") return { tone: "down", label: "blocked" };
  if (office.has_rows === null) return { tone: "unknown", label: "no report" };
  if (!office.has_rows) return { tone: "behind", label: "joining" };
  if (office.bottleneck !== "none") return { tone: "behind", label: "catching up" };
  return { tone: "healthy", label: "up to date" };
}

// The elements are kept between updates, so that they keep the focus and lose no click.
function buildTree(offices, selectOffice) {
  const root = createElement("ul", { className: "root" });
  nodesByName.clear();
  for (const office of offices) {
    const button = createElement(
      "button",
      { className: "office", title: office.name, onclick: () => selectOffice(office.name) },
      createElement("strong", {}, office.name), createElement("span"), createElement("small"));
    const node = createElement("li", {}, button);
    const parent = nodesByName.get(office.parent) ?? nodesByName.get(offices[0].name);
    const list = parent ? (parent.children[1] ?? parent.appendChild(createElement("ul"))) : root;
    list.append(node);
    nodesByName.set(office.name, node);
  }
  getElement("tree").replaceChildren(root);
}

export function renderTree(offices, selectedName, selectOffice) {
  const topology = JSON.stringify(offices.map((office) => [office.name, office.parent]));
  if (topology !== renderedTopology) buildTree(offices, selectOffice);
  renderedTopology = topology;
  for (const office of offices) {
    const node = nodesByName.get(office.name);
    const { tone, label } = classifyOffice(office);
    const [, sparkline, caption] = node.firstChild.children;
    node.className = tone;
    node.firstChild.ariaPressed = office.name === selectedName;
    sparkline.replaceChildren(createSparkline(getSeries(office.id)));
    caption.textContent =
      tone === "healthy" ? `lag ${formatSeconds(office.lag_seconds)}` : `${label} · ${formatCompact(countBacklogRows(office))}`;
  }
}
