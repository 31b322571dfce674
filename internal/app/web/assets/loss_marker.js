// Tells later starts of a speaker's page that media was only in the memory of an earlier one, because the spool could not be written.
// The marker is one byte of a file in the origin's file system. It is allocated ahead, so that a full disk does not prevent the write.

/** @typedef {{write: (data: Uint8Array, options: {at: number}) => void, flush: () => void, close: () => void}} SyncAccessHandle */

/** @param {string} spoolName */
async function openMarkerFile(spoolName) {
  return (await navigator.storage.getDirectory()).getFileHandle(`loss-${encodeURIComponent(spoolName)}`, { create: true });
}

/**
 * Reports whether an earlier start has lost media. A private window can lack the file system, and loses the spool too.
 * @param {string} spoolName
 */
export async function readLossMarker(spoolName) {
  try {
    return new Uint8Array(await (await (await openMarkerFile(spoolName)).getFile()).arrayBuffer())[0] === 1;
  } catch {
    return false;
  }
}

export class LossMarker {
  /** @type {SyncAccessHandle | undefined} */
  #handle;
  /** @type {boolean | undefined} */
  #writtenValue;
  #isOpening = false;
  #isClosed = false;
  #spoolName;

  /** @param {string} spoolName */
  constructor(spoolName) {
    this.#spoolName = spoolName;
  }

  /**
   * Call it regularly in a dedicated worker, since it repeats what has failed.
   * @param {boolean} isSet
   */
  async setValue(isSet) {
    if (isSet === this.#writtenValue || this.#isOpening || this.#isClosed) return;
    try {
      if (!this.#handle) {
        this.#isOpening = true;
        this.#handle = await /** @type {any} */ (await openMarkerFile(this.#spoolName)).createSyncAccessHandle();
        if (this.#isClosed) return this.close();
      }
      this.#handle?.write(Uint8Array.of(Number(isSet)), { at: 0 });
      this.#handle?.flush();
      this.#writtenValue = isSet;
    } catch {
      // The spool reports a failing disk.
    } finally {
      this.#isOpening = false;
    }
  }

  close() {
    this.#isClosed = true;
    this.#handle?.close();
  }
}
