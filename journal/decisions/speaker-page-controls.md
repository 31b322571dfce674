# Off stays off on the speaker page

The page derived "muted" and "camera off" from its tracks. Whatever replaced a track (a reload, another device, a request
that finished late) therefore turned the source on. It now stores the user's choice, changes it at once, and makes the tracks follow.

| Question | Options | Choice |
| --- | --- | --- |
| Where is the choice kept? | `sessionStorage` is cleared when the link is opened again, and a new tab starts empty. `localStorage` also lasts into the next meeting. | `localStorage`. Starting muted costs a click, and starting on air cannot be undone. |
| What does a page show while another one publishes? | Mirroring the other tab covers neither an encoder nor another browser. Muting in the agent needs generated silence and video. Disabled buttons would lose a Mute pressed just after Join. | It shows nothing as off, says why, and its buttons only turn sources off. That reaches the other tabs of the browser. |
| What is a double click? | `event.detail` follows the system's interval and also catches a button that moved under the pointer, but is 0 for keys. A timer per button catches keys. | Both. On the speaker page a click that turns a source off is never ignored. |

M did nothing after a device was chosen because the focus was in the `select`, where the key also picks an option that starts with M.
