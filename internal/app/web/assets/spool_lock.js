// Gives a speaker's spool to one tab of the browser at a time. The others wait, so one of them sends what a killed tab leaves.

// An owner that has not released the lock this long after a request is frozen, and loses it.
const handoverTimeoutMs = 3000;

/** @param {string} spoolName */
export const getLockName = (spoolName) => `meshrelay spool ${spoolName}`;

export class SpoolLock {
  #name;
  #channel;
  #useSpool;
  #isOwner = false;
  /** Aborts when the current request is replaced, or when another tab asks for the spool. */
  #request = new AbortController();
  #stealTimer = 0;

  /**
   * @param {string} name
   * @param {(handover: AbortSignal, loss: AbortSignal) => Promise<void>} useSpool Runs while this tab has the spool. It
   *   completes its writes and returns after handover aborts, and stops writing at once when loss aborts.
   */
  constructor(name, useSpool) {
    this.#name = getLockName(name);
    this.#useSpool = useSpool;
    this.#channel = new BroadcastChannel(this.#name);
    // Each other tab moves behind the sender in the lock's queue.
    this.#channel.onmessage = () => this.#requestLock(false);
    this.#requestLock(false);
  }

  /** Reports whether another tab has the spool. */
  async isHeldElsewhere() {
    const { held = [], pending = [] } = await navigator.locks.query();
    return !this.#isOwner && [held, pending].every((locks) => locks.some(({ name }) => name === this.#name));
  }

  /** Makes this tab the owner. */
  takeOver() {
    if (this.#isOwner) return;
    this.#channel.postMessage("handover");
    clearTimeout(this.#stealTimer);
    this.#stealTimer = setTimeout(() => this.#requestLock(true), handoverTimeoutMs);
  }

  /** @param {boolean} steal */
  #requestLock(steal) {
    clearTimeout(this.#stealTimer);
    this.#request.abort();
    const { signal } = (this.#request = new AbortController());
    const loss = new AbortController();
    navigator.locks.request(this.#name, steal ? { steal } : { signal }, async () => {
      if (signal.aborted) return;
      clearTimeout(this.#stealTimer);
      this.#isOwner = true;
      await this.#useSpool(signal, loss.signal).catch(reportError);
      this.#isOwner = false;
    }).catch((error) => {
      loss.abort();
      if (error.name !== "AbortError") reportError(new Error("this browser blocks the site's storage. Allow cookies for it"));
      else if (!signal.aborted) this.#requestLock(false);
    });
  }
}
