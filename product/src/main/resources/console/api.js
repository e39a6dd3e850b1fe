// Local storage belongs to one origin, port included, so other servers on this host cannot read it.
const TOKEN_KEY = "rowship-token";

export const isLoggedIn = () => localStorage.getItem(TOKEN_KEY) !== null;

export async function callApi(name, request = {}) {
  const token = localStorage.getItem(TOKEN_KEY);
  const response = await fetch(`api/v1/${name}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
    body: JSON.stringify(request),
  }).catch(() => {
    throw new Error("The agent does not respond.");
  });
  const body = await response.json();
  if (response.status === 401 && name !== "console/login" && token === localStorage.getItem(TOKEN_KEY)) {
    localStorage.removeItem(TOKEN_KEY);
  }
  if (!response.ok) throw new Error(body.error);
  return body;
}

export async function logIn(code) {
  localStorage.setItem(TOKEN_KEY, (await callApi("console/login", { secret: code })).secret);
}

export async function logOut() {
  try {
    await callApi("console/logout", { secret: localStorage.getItem(TOKEN_KEY) });
  } finally {
    localStorage.removeItem(TOKEN_KEY);
  }
}
