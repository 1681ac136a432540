// The dashboard's token and its requests to the HTTP API.
"use strict";

const REQUEST_TIMEOUT_MS = 20000;
const COMPARISON_TIMEOUT_MS = 120000;
const POSITION_HEADER = "Qpunet-Position";
const TOKEN_PATTERN = /^[!-~]{1,256}$/; // Any other text cannot be sent in a header.

const session = { account: null, signOutReason: "", position: [0n, 0n] };

const getToken = () => sessionStorage.getItem("token");

function signOut(reason) {
  sessionStorage.removeItem("token");
  Object.assign(session, { account: null, signOutReason: reason, position: [0n, 0n] });
}

function signIn(text) {
  const token = text.trim().replace(/^"(.*)"$/, "$1");
  const isWellFormed = TOKEN_PATTERN.test(token);
  signOut(isWellFormed ? "" : "That is not a token. Copy the value of `token` from your client.toml.");
  if (isWellFormed) sessionStorage.setItem("token", token);
}

/** Sends the highest ledger position seen, so that counts never go backward. */
async function sendRequest(path, { method = "GET", timeoutMs = REQUEST_TIMEOUT_MS } = {}) {
  const token = getToken();
  const headers = { Authorization: `Bearer ${token}`, [POSITION_HEADER]: session.position.join(".") };
  const response = await fetch(`v1/${path}`, { method, headers, signal: AbortSignal.timeout(timeoutMs) });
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
