// A page's end of resend_worker.js.

// It exceeds the time for which the worker handles one request.
const replyTimeoutMs = 30_000;

/**
 * Returns the function that sends a request, whose result is true if the spool needs no further one, and otherwise false after replyTimeoutMs.
 * Browsers refuse a service worker without HTTPS, and some in a private window; there is no function then. The worker's scope has no page.
 */
export async function registerResendWorker() {
  const registration = await navigator.serviceWorker?.register("/resend_worker.js", { type: "module", scope: "/resend/" }).catch(() => undefined);
  if (!registration) return undefined;
  return (/** @type {import("./resend_worker.js").ResendRequest | undefined} */ request) => {
    const { port1, port2 } = new MessageChannel();
    (registration.active ?? registration.waiting ?? registration.installing)?.postMessage(request, [port2]);
    return /** @type {Promise<boolean>} */ (new Promise((resolve) => {
      port1.onmessage = () => resolve(true);
      setTimeout(resolve, replyTimeoutMs, false);
    }));
  };
}
