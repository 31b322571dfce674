// The page's storage. A browser that blocks cookies also denies sessionStorage and localStorage.

/** @typedef {Pick<Storage, "getItem" | "setItem" | "clear">} TextStorage */

/** @type {TextStorage} The state of the tab's history entry, which survives a reload and needs no permission. */
const historyStorage = {
  getItem: (key) => history.state?.[key] ?? null,
  setItem: (key, value) => history.replaceState({ ...history.state, [key]: value }, ""),
  clear: () => history.replaceState(null, ""),
};

/**
 * @param {"sessionStorage" | "localStorage"} name
 * @returns {TextStorage}
 */
function openStorage(name) {
  try {
    return window[name] ?? historyStorage;
  } catch {
    return historyStorage;
  }
}

export const tabStorage = openStorage("sessionStorage");
export const originStorage = openStorage("localStorage");
