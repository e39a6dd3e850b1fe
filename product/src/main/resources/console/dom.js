// Strings become text nodes, never markup. The content security policy also forbids innerHTML.

import { formatSentence } from "./format.js";

const COMMAND_PATTERN = /['"](rowship [^'"]+)['"]|(SELECT pg_\w+\(\w+\))/;

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child != null));
  return element;
}

export const createNote = (text) => createElement("span", { className: "muted" }, text);

export const createValue = (text) => createElement("span", { className: "value" }, text);

/** Quotation marks show where a value ends that is empty, or starts or ends with white space. */
export function createNullable(text) {
  if (text === null) return createNote("NULL");
  return /^\s|\s$|^$/.test(text) ? createElement("span", {}, createNote("“"), createValue(text), createNote("”")) : createValue(text);
}

export const createPill = (tone, text) => createElement("span", { className: `pill ${tone}` }, text);

export const createNotice = (...children) => createElement("p", { className: "notice" }, ...children);

export const createError = (error) => createElement("p", { className: "message failed", role: "alert" }, formatSentence(error.message));

/** Marks the commands in `text`, so that one click selects each. */
export const createAdvice = (text) =>
  text.split(COMMAND_PATTERN).filter((part) => part !== undefined).map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

/** Replaces only the nodes that differ, so that a selection survives each poll. They must have no listeners. */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

export function createTable(headings, rows) {
  const createCell = (tag, content, index) => {
    const cell = createElement(tag, {}, content);
    cell.dataset.heading = headings[index];
    return cell;
  };
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((content, index) => createCell(tag, content, index)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/** Replaces the options after the first `fixedCount`, if they differ from `values`. */
export function setOptions(select, values, fixedCount = 0) {
  const options = [...select.options];
  const current = options.slice(fixedCount).map((option) => option.value);
  if (JSON.stringify(current) !== JSON.stringify(values)) {
    const selectedValue = select.value;
    select.replaceChildren(...options.slice(0, fixedCount), ...values.map((value) => new Option(value, value, false, value === selectedValue)));
  }
}

export function showMessage(id, text, failed = false) {
  getElement(id).textContent = text;
  getElement(id).classList.toggle("failed", failed);
}

/** Runs `action`, and shows its error in the element `messageId`. */
export async function reportErrors(messageId, action) {
  try {
    await action();
  } catch (error) {
    showMessage(messageId, error.message, true);
  }
}
