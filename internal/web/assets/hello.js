// Tells the page that opened this window that the agent runs, if that page is one of the meeting's.

for (const origin of document.body.dataset.origins?.split(" ") ?? []) window.opener?.postMessage("meshrelay agent", origin);
