// Helpers for the document. Text always goes through textContent, so names stay text.

/**
 * Returns the element with id, which must exist and be an instance of type.
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element #${id} is missing or not a ${type.name}`);
  return element;
}

/**
 * Creates an element with a class and children. A string child becomes text.
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tagName
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Sets the text of the element with id, and hides the element if text is empty. An unchanged text is
 * not written, so that screen readers do not announce it again.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  const element = getElement(id, HTMLElement);
  if (element.textContent !== text) element.textContent = text;
  element.hidden = text === "";
}

/**
 * @param {string} id
 * @param {boolean} isVisible
 */
export function setVisible(id, isVisible) {
  getElement(id, HTMLElement).hidden = !isVisible;
}

/**
 * Sets a status pill.
 * @param {string} id
 * @param {string} text
 * @param {"neutral" | "live" | "good" | "warning"} tone
 */
export function setPill(id, text, tone) {
  setText(id, text);
  getElement(id, HTMLElement).dataset.tone = tone;
}

/**
 * Calls action when the button with id is clicked, or when key is pressed outside a form field.
 * @param {string} id
 * @param {() => unknown} action
 * @param {string} [key]
 */
export function bindButton(id, action, key) {
  const button = getElement(id, HTMLButtonElement);
  button.addEventListener("click", () => action());
  if (!key) return;
  button.setAttribute("aria-keyshortcuts", key.toUpperCase());
  document.addEventListener("keydown", (event) => {
    const isInField = event.target instanceof Element && event.target.matches("select, textarea, input:not([type=range])");
    const hasModifier = event.ctrlKey || event.metaKey || event.altKey;
    if (event.key.toLowerCase() === key && !isInField && !hasModifier && !event.repeat && button.offsetParent) button.click();
  });
}

/**
 * Makes the button with id copy the result of getText to the clipboard.
 * @param {string} id
 * @param {() => string} getText
 */
export function bindCopyButton(id, getText) {
  const label = getElement(id, HTMLButtonElement).textContent ?? "";
  bindButton(id, async () => {
    await navigator.clipboard.writeText(getText());
    setText(id, "Copied");
    setTimeout(() => setText(id, label), 1500);
  });
}

/**
 * Returns the first letters of the first two words of name.
 * @param {string} name
 */
export function getInitials(name) {
  return name.split(/\s+/, 2).map((word) => [...word][0] ?? "").join("").toUpperCase();
}
