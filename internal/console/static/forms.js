import { findElement, setText } from "./dom.js";

/**
 * Calls handle with the fields of the form id, and the value of the button that submitted it, one submission at a time.
 * The element `${id}-status` shows its error.
 * @param {string} id
 * @param {(fields: Record<string, string>, button: string) => Promise<void>} handle
 */
export function handleForm(id, handle) {
  const form = findForm(id);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (form.ariaBusy === "true") return;
    form.ariaBusy = "true";
    setText(`${id}-status`, "");
    const fields = Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value)]));
    await handle(fields, event.submitter?.getAttribute("value") ?? "").catch((error) => setText(`${id}-status`, error.message, "bad"));
    form.ariaBusy = "false";
  });
}

/** @param {string} id */
export const findForm = (id) => /** @type {HTMLFormElement} */ (findElement(id));

/**
 * Makes the field name of the form id invalid while its UTF-8 exceeds maxByteCount. The attribute maxlength counts characters.
 * @param {string} id
 * @param {string} name
 * @param {number} maxByteCount
 */
export function limitByteCount(id, name, maxByteCount) {
  const field = /** @type {HTMLTextAreaElement} */ (findForm(id).elements.namedItem(name));
  field.addEventListener("input", () => {
    const byteCount = new TextEncoder().encode(field.value.trim()).length;
    const message = `This text has ${byteCount} bytes, and the limit is ${maxByteCount}. A letter outside ASCII takes two or more.`;
    field.setCustomValidity(byteCount > maxByteCount ? message : "");
  });
  findForm(id).addEventListener("reset", () => field.setCustomValidity(""));
}
