import { createNote, getElement, reportErrors, showMessage } from "./dom.js";

const MESSAGE_ID = "dialog-message";
const dialog = getElement("dialog");
const confirmButton = getElement("dialog-confirm");
const cancelButton = getElement("dialog-cancel");

/**
 * Shows the effect of an action, and runs it at most once. `prepareAction` returns {content, run}, and optionally a new title;
 * `run` gets
 * an AbortSignal and returns a summary. The promise has that summary, "" after a failure of either, or null if nothing was run.
 */
export async function confirmAction(title, label, prepareAction) {
  if (dialog.open) return null;
  const controller = new AbortController();
  const closed = new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  let result = null;
  getElement("dialog-title").textContent = title;
  getElement("dialog-content").replaceChildren(createNote("Computing the effect…"));
  Object.assign(confirmButton, { textContent: label, disabled: true });
  cancelButton.textContent = "Cancel";
  showMessage(MESSAGE_ID, "");
  dialog.showModal();

  const action = await Promise.race([closed, prepareAction(controller.signal).catch((error) => ({ error }))]);
  if (dialog.open) {
    getElement("dialog-title").textContent = action.title ?? title;
    getElement("dialog-content").replaceChildren(...(action.content ?? ["This cannot be done now. Nothing was changed."]));
    showMessage(MESSAGE_ID, action.error?.message ?? "", true);
    if (action.error) result = "";
    confirmButton.disabled = !action.run;
    confirmButton.onclick = () => (result = runAction(action, controller.signal));
  }
  await closed;
  controller.abort();
  return result;
}

export const showProgress = (text) => showMessage(MESSAGE_ID, text);

// The dialog stays open until the action has ended, so that its outcome is always shown.
async function runAction(action, closeSignal) {
  const controller = new AbortController();
  let summary = "";
  confirmButton.disabled = true;
  cancelButton.textContent = "Stop";
  dialog.oncancel = cancelButton.onclick = (event) => {
    event.preventDefault();
    controller.abort();
  };
  await reportErrors(MESSAGE_ID, async () => {
    summary = await action.run(AbortSignal.any([controller.signal, closeSignal]));
    if (!closeSignal.aborted) dialog.close();
  });
  dialog.oncancel = cancelButton.onclick = null;
  cancelButton.textContent = "Close";
  return summary;
}

// The second click of a double click lands on whatever the dialog's opening or closing has put there.
let wasOpenAtFirstClick = false;
document.addEventListener("click", (event) => {
  if (event.detail <= 1) {
    wasOpenAtFirstClick = dialog.open;
  } else if (dialog.open || wasOpenAtFirstClick) {
    event.stopPropagation();
    event.preventDefault();
  }
}, { capture: true });
