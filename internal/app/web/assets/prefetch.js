// Fills the browser's cache for a link that is opened early, so that its join on the day downloads nothing.

import { getJSON } from "./api.js";

let hasStarted = false;

/** Downloads the page's files once. After a failure, the next call tries again. */
export async function prefetchPageFiles() {
  if (hasStarted) return;
  hasStarted = true;
  try {
    /** @type {{page_files: string[]}} */
    const { page_files: paths } = await getJSON("/api/options");
    await Promise.all(paths.map(async (path) => (await fetch(path, { priority: "low" })).blob()));
  } catch {
    hasStarted = false;
  }
}
