// Strings become text nodes, never markup. The content security policy also forbids innerHTML.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child != null));
  return element;
}

export const createNote = (text) => createElement("span", { className: "muted" }, text);

export const createValue = (text) => createElement("span", { className: "value" }, text);

export function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/** Replaces the options after the first `fixedCount`, if they differ from `values`. */
export function setOptions(select, values, fixedCount = 0) {
  const options = [...select.options];
  const current = options.slice(fixedCount).map((option) => option.value);
  if (JSON.stringify(current) !== JSON.stringify(values)) {
    select.replaceChildren(...options.slice(0, fixedCount), ...values.map((value) => new Option(value, value)));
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
