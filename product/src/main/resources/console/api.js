// Local storage belongs to one origin, port included, so other servers on this host cannot read it.
const TOKEN_KEY = "rowship-token";
const DEFAULT_TIMEOUT_MILLIS = 10000;
export const DATABASE_TIMEOUT_MILLIS = 35000;

export const isLoggedIn = () => localStorage.getItem(TOKEN_KEY) !== null;

const createFailure = (message, isUnavailable) => Object.assign(new Error(message), { isUnavailable });

export async function callApi(name, request = {}, timeoutMillis = DEFAULT_TIMEOUT_MILLIS) {
  const token = localStorage.getItem(TOKEN_KEY);
  const signal = AbortSignal.timeout(timeoutMillis);
  let response, body;
  try {
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
    response = await fetch(`api/v1/${name}`, { method: "POST", headers, body: JSON.stringify(request), signal });
    body = await response.json();
  } catch {
    throw createFailure(signal.aborted ? `the agent did not answer within ${timeoutMillis / 1000} s` : "the agent is not reachable", true);
  }
  if (response.status === 401 && name !== "console/login" && token === localStorage.getItem(TOKEN_KEY)) {
    localStorage.removeItem(TOKEN_KEY);
  }
  if (!response.ok) throw createFailure(body.error, response.status === 503);
  return body;
}

/** It revokes the token that it replaces. */
export async function logIn(code) {
  const previousToken = localStorage.getItem(TOKEN_KEY);
  localStorage.setItem(TOKEN_KEY, (await callApi("console/login", { secret: code })).secret);
  if (previousToken !== null) await callApi("console/logout", { secret: previousToken });
}

/** After a failure, the browser keeps a token that is still valid, so that the logout can be repeated. */
export async function logOut() {
  try {
    await callApi("console/logout", { secret: localStorage.getItem(TOKEN_KEY) });
  } catch (error) {
    if (isLoggedIn()) throw error;
  }
  localStorage.removeItem(TOKEN_KEY);
  sessionStorage.clear();
}
