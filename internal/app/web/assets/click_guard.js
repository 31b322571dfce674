// Refuses a click on a button that has moved or changed its command since the user aimed at it.

const reactionTimeMs = 700;
// The time in which a button's new label counts as the result of the user's own click.
const responseTimeoutMs = 5000;

/**
 * @typedef {{x: number, y: number}} Point
 * @typedef {object} ButtonState
 * @property {string | null} label
 * @property {DOMRect} bounds
 * @property {number} clickTime The time of the last accepted click, until the label changes.
 * @property {number} labelTime The time at which the user's own click changed the label or moved the button under the pointer, until the next click.
 * @property {boolean} hasChangedUnderPointer
 * @property {boolean} hasChangedInFocus
 */

/**
 * @param {DOMRect} bounds
 * @param {Point} point
 */
const containsPoint = (bounds, { x, y }) => x >= bounds.left && x < bounds.right && y >= bounds.top && y < bounds.bottom;

/**
 * Guards the buttons that match selector. Each has an aria-label that names its command and its target.
 * @param {string} selector
 * @param {(label: string) => void} handleRefusal Receives the present label. The next click is accepted.
 */
export function guardButtons(selector, handleRefusal) {
  /** @type {Map<Element, ButtonState>} */
  let states = new Map();
  /** @type {{label: string | null, bounds: DOMRect, endTime: number}[]} What was shown within reactionTimeMs. */
  let replacedButtons = [];
  let pointer = { x: -1, y: -1 };

  new MutationObserver(() => {
    const [now, previousStates] = [performance.now(), states];
    replacedButtons = replacedButtons.filter(({ endTime }) => now - endTime < reactionTimeMs);
    states = new Map();
    // A user who clicks a row away expects the next one in its position.
    const isOwnRemoval = [...previousStates].some(([button, { clickTime }]) => !button.isConnected && now - clickTime <= responseTimeoutMs);
    for (const button of document.querySelectorAll(selector)) {
      const [label, bounds] = [button.getAttribute("aria-label"), button.getBoundingClientRect()];
      const previous = previousStates.get(button) ?? { label, bounds: new DOMRect(), clickTime: -Infinity, labelTime: -Infinity, hasChangedUnderPointer: false, hasChangedInFocus: false };
      const hasForeignLabel = label !== previous.label && now - previous.clickTime > responseTimeoutMs;
      if (hasForeignLabel || bounds.x !== previous.bounds.x || bounds.y !== previous.bounds.y) {
        replacedButtons.push({ label: hasForeignLabel ? previous.label : label, bounds: previous.bounds, endTime: now });
      }
      const hasArrived = containsPoint(bounds, pointer) && !containsPoint(previous.bounds, pointer);
      const isOwnChange = (label !== previous.label && !hasForeignLabel) || (hasArrived && isOwnRemoval);
      states.set(button, {
        label, bounds, clickTime: label === previous.label ? previous.clickTime : -Infinity,
        labelTime: isOwnChange ? now : previous.labelTime,
        hasChangedUnderPointer: containsPoint(bounds, pointer) && (previous.hasChangedUnderPointer || hasForeignLabel || (hasArrived && !isOwnRemoval)),
        hasChangedInFocus: button === document.activeElement && (previous.hasChangedInFocus || hasForeignLabel),
      });
    }
  }).observe(document.body, { subtree: true, childList: true, attributes: true });

  const noteUserMovement = (/** @type {Event} */ event) => {
    if (event instanceof PointerEvent && event.pointerType !== "touch") pointer = { x: event.x, y: event.y };
    for (const [button, state] of states) {
      state.bounds = button.getBoundingClientRect();
      state.hasChangedUnderPointer &&= containsPoint(state.bounds, pointer);
    }
  };
  for (const type of ["pointermove", "scroll", "resize"]) addEventListener(type, noteUserMovement, { capture: true, passive: true });

  document.body.addEventListener("click", (event) => {
    const button = event.target instanceof Element && event.target.closest(selector);
    const state = button && states.get(button);
    if (!state) return;
    const now = performance.now();
    const wasOtherButton = replacedButtons.some(({ label, bounds, endTime }) => label !== state.label && now - endTime < reactionTimeMs && containsPoint(bounds, event));
    const isKeyPress = event.detail === 0;
    // The late response to the user's own click can reverse the command just before they repeat that click.
    const isLabelNew = now - state.labelTime < reactionTimeMs;
    if (isLabelNew || (isKeyPress ? state.hasChangedInFocus : state.hasChangedUnderPointer || wasOtherButton)) {
      event.stopPropagation();
      handleRefusal(state.label ?? "");
    } else {
      state.clickTime = now;
    }
    state.hasChangedUnderPointer = state.hasChangedInFocus = false;
    state.labelTime = -Infinity;
  }, { capture: true });
}
