// Tells the speaker pages of one browser that another of them shares a screen, which can show them too.
// A page holds a lock while it shares, which the browser releases also after a crash.

const lockPrefix = "meshrelay screen ";

export class ScreenShares {
  /** Whether the browser has listed the locks. Without HTTPS it has none, and shares no screen. */
  isKnown = !navigator.locks;
  #ownPrefix = `${lockPrefix}${Math.random()} `;
  #shareCount = 0;
  /** @type {((value?: unknown) => void) | undefined} Exists while this page shares. */
  #releaseLock;
  /** @type {string[]} */
  #otherNames = [];
  /** @type {string[]} */
  #ignoredNames = [];

  get hasOtherShare() {
    return !this.isKnown || this.#otherNames.some((name) => !this.#ignoredNames.includes(name));
  }

  /** The user has said that the present shares do not show this page. */
  ignoreOtherShares() {
    this.#ignoredNames = this.#otherNames;
  }

  /** @param {boolean} isSharing Call it regularly. */
  updateShares(isSharing) {
    if (isSharing && !this.#releaseLock) {
      const release = new Promise((resolve) => (this.#releaseLock = resolve));
      navigator.locks?.request(`${this.#ownPrefix}${++this.#shareCount}`, () => release).catch(() => {}); // Blocked storage has no locks.
    } else if (!isSharing) {
      this.#releaseLock?.();
      this.#releaseLock = undefined;
    }
    navigator.locks?.query().then(({ held = [] }) => {
      this.#otherNames = held.map(({ name = "" }) => name).filter((name) => name.startsWith(lockPrefix) && !name.startsWith(this.#ownPrefix));
    }, () => {}).finally(() => (this.isKnown = true));
  }
}
