// Repeats the download of a page's script or style sheet that has failed. The server puts this file into each page, since it could fail too.

addEventListener("error", async ({ target }) => {
  if (!(target instanceof HTMLScriptElement || (target instanceof HTMLLinkElement && target.rel === "stylesheet"))) return;
  // The jitter spreads the requests of an office that a proxy limits by its address.
  const waitForRetry = () => new Promise((resolve) => setTimeout(resolve, 1000 + 3000 * Math.random()));
  const isAvailable = (/** @type {string} */ url) => fetch(url).then(({ ok }) => ok, () => false);
  await waitForRetry();
  if (target instanceof HTMLLinkElement) return target.replaceWith(target.cloneNode());
  // Only a reload clears a module's failure. The proxy's own error page would end the retries, unless the link worker replaces it.
  while (!(await isAvailable(target.src)) || !(navigator.serviceWorker?.controller || (await isAvailable(location.pathname)))) await waitForRetry();
  location.reload();
}, { capture: true });
