// The files of a speaker's spool in IndexedDB, which unlike the origin's file system has atomic writes and exists in private windows.
// Each write is one record with the key [directory, file name, offset after the write].

const databaseName = "meshrelay-spool";
const storeName = "extents";

/**
 * @template T
 * @param {IDBRequest<T>} request
 * @returns {Promise<T>}
 */
function waitForResult(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** Reports whether this origin can have a spool. Unlike a SpoolDirectory, it creates no database. */
export async function hasSpoolDatabase() {
  return (await indexedDB.databases?.())?.some(({ name }) => name === databaseName) ?? true;
}

export class SpoolDirectory {
  #name;
  /** @type {IDBDatabase | undefined} */
  #database;

  /** @param {string} name */
  constructor(name) {
    this.#name = name;
  }

  /**
   * Returns the result of the request of startRequest once its transaction is on disk.
   * @template T
   * @param {IDBTransactionMode} mode
   * @param {(store: IDBObjectStore) => IDBRequest<T>} startRequest
   * @returns {Promise<T>}
   */
  async #runTransaction(mode, startRequest) {
    try {
      if (!this.#database) {
        const opening = indexedDB.open(databaseName, 1);
        opening.onupgradeneeded = () => opening.result.createObjectStore(storeName);
        this.#database = await waitForResult(opening);
      }
      const transaction = this.#database.transaction(storeName, mode, { durability: "strict" });
      const request = startRequest(transaction.objectStore(storeName));
      return await new Promise((resolve, reject) => {
        transaction.oncomplete = () => resolve(request.result);
        transaction.onabort = () => reject(transaction.error);
      });
    } catch (error) {
      // The browser closes a connection when the user clears the site's data.
      this.#database?.close();
      this.#database = undefined;
      throw error;
    }
  }

  /** @param {...string} fileName Without it, the range covers the directory. An array sorts after every string and number. */
  #getRange(...fileName) {
    return IDBKeyRange.bound([this.#name, ...fileName], [this.#name, ...fileName, []]);
  }

  /** Returns the name and the size in bytes of each file, sorted by name. */
  async listFiles() {
    const keys = /** @type {[string, string, number][]} */ (await this.#runTransaction("readonly", (store) => store.getAllKeys(this.#getRange())));
    return [...new Map(keys.map(([, fileName, endOffset]) => [fileName, endOffset]))];
  }

  /**
   * Returns undefined if the file does not exist.
   * @param {string} fileName
   * @param {number} offset
   * @param {number} maxBytes
   */
  async readFile(fileName, offset, maxBytes) {
    /** @type {Uint8Array[]} */
    const extents = await this.#runTransaction("readonly", (store) => store.getAll(this.#getRange(fileName)));
    if (extents.length === 0) return undefined;
    const contents = new Uint8Array(extents.reduce((sum, extent) => sum + extent.length, 0));
    let endOffset = 0;
    for (const extent of extents) {
      contents.set(extent, endOffset);
      endOffset += extent.length;
    }
    return contents.subarray(offset, offset + maxBytes);
  }

  /**
   * @param {string} fileName
   * @param {Uint8Array} data
   * @param {boolean} isAppend Otherwise data replaces the contents.
   */
  async writeFile(fileName, data, isAppend) {
    await this.#runTransaction("readwrite", (store) => {
      if (!isAppend) store.delete(this.#getRange(fileName));
      const request = store.openKeyCursor(this.#getRange(fileName), "prev");
      request.onsuccess = () => {
        const lastKey = /** @type {[string, string, number] | undefined} */ (request.result?.key);
        if (!lastKey || data.length > 0) store.add(data, [this.#name, fileName, (lastKey?.[2] ?? 0) + data.length]);
      };
      return request;
    });
  }

  /** @param {string} fileName */
  removeFile(fileName) {
    return this.#runTransaction("readwrite", (store) => store.delete(this.#getRange(fileName)));
  }
}
