// The dashboard's token and its requests to the HTTP API.
"use strict";

const REQUEST_TIMEOUT_MS = 20000;
const COMPARISON_TIMEOUT_MS = 120000;
const POSITION_HEADER = "Qpunet-Position";
const TOKEN_PATTERN = /^[!-~]{1,256}$/; // Any other text cannot be sent in a header.

const session = { account: null, hosts: [], isAwaitingToken: false, signOutReason: "", position: [0n, 0n] };
const tabChannel = new BroadcastChannel("qpunet");

const isDeletion = (error) => error.cause?.status === 410;
const getToken = () => sessionStorage.getItem("token");

function signOut(reason) {
  sessionStorage.removeItem("token");
  Object.assign(session, { account: null, isAwaitingToken: false, signOutReason: reason, position: [0n, 0n] });
}

function signIn(text) {
  const token = text.trim().replace(/^"(.*)"$/, "$1");
  const isWellFormed = TOKEN_PATTERN.test(token);
  signOut(isWellFormed ? "" : "That is not a token. Copy the value of `token` from your client.toml.");
  if (isWellFormed) sessionStorage.setItem("token", token);
}

/**
 * A new tab gets the token from an open one, and "Sign out" reaches all tabs that have that token.
 * Unlike `localStorage`, this leaves no token for a later server on the same port.
 */
function shareTokenBetweenTabs(onChange) {
  tabChannel.onmessage = ({ data: { kind, token } }) => {
    if (kind === "request" && getToken()) tabChannel.postMessage({ kind: "offer", token: getToken() });
    else if (kind === "offer" && session.isAwaitingToken) signIn(token);
    else if (kind === "sign-out" && token === getToken()) signOut("");
    onChange();
  };
  session.isAwaitingToken = !getToken() && !session.signOutReason;
  if (session.isAwaitingToken) tabChannel.postMessage({ kind: "request" });
}

function signOutAllTabs() {
  tabChannel.postMessage({ kind: "sign-out", token: getToken() });
  signOut("");
}

/** Sends the highest ledger position seen, so that counts never go backward. */
async function sendRequest(path, { method = "GET", body, timeoutMs = REQUEST_TIMEOUT_MS } = {}) {
  const token = getToken();
  const headers = { Authorization: `Bearer ${token}`, [POSITION_HEADER]: session.position.join(".") };
  if (body) headers["Content-Type"] = "application/json";
  const response = await fetch(`v1/${path}`, { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(timeoutMs) });
  const position = response.headers.get(POSITION_HEADER)?.split(".").map(BigInt);
  if (position && (position[0] - session.position[0] || position[1] - session.position[1]) > 0) {
    session.position = position;
  }
  if (response.ok) return response;
  const { detail } = await response.json();
  if (response.status === 401 && token === getToken()) signOut(`Signed out: ${detail}.`);
  throw new Error(detail, { cause: response });
}

async function fetchDocument(path, options) {
  return (await sendRequest(path, options)).json();
}

function describeFailure(error) {
  return error.cause ? error.message : "the host does not answer";
}
