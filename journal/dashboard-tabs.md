# One sign-in for all tabs of the dashboard

**Problem.** The token was in `sessionStorage`, so each new tab asked for it.

| Option | Result |
|---|---|
| `localStorage` | Not built. The origin is often `127.0.0.1` and a port, which another user's server can take later and then read the token |
| A cookie | Not built. Cookies ignore the port, and every change would need protection against forged requests |
| A new tab asks the open ones through a `BroadcastChannel` | Chosen. The token ends with the last tab, so a bookmark on the next day asks again |

**Found while testing.** A test's cluster drew port 10080, to which Chromium and Firefox refuse to connect. Default ports now start above it.
Playwright reports no download of a blob in Firefox, which first looked like a fault of the page. The file was there, so the tests read the directory.
