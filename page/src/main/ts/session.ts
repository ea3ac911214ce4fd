// The session's token. It is kept for this origin only, and shared by its tabs.

const KEY = "fabricwise.session";
const AWAITED = "fabricwise.awaited";
const ASKER = "fabricwise.asker";

export const token = () => localStorage.getItem(KEY);

/** Names this browser's clock, so that a node holds one that is merely fast only once. */
export function asker(): string {
  const id = localStorage.getItem(ASKER) ?? crypto.randomUUID();
  localStorage.setItem(ASKER, id);
  return id;
}

export function signOut() {
  localStorage.removeItem(KEY);
  dispatchEvent(new Event("storage"));
}

/** Keeps this tab's place, since a sign-in link that is opened here takes it away. */
export function awaitSignIn() {
  if (location.search) sessionStorage.setItem(AWAITED, location.search);
  return () => sessionStorage.removeItem(AWAITED);
}

/** Trades a sign-in link's ticket for a session, and says what went wrong, if anything. */
export async function redeemTicket(): Promise<string | undefined> {
  const ticket = new URLSearchParams(location.hash.slice(1)).get("ticket");
  if (!ticket) return undefined;
  const place = location.search || (sessionStorage.getItem(AWAITED) ?? "");
  sessionStorage.removeItem(AWAITED);
  history.replaceState(null, "", location.pathname + place);
  try {
    const reply = await fetch("/v1/session", {
      method: "POST",
      headers: { authorization: `Bearer ${ticket}` },
    });
    if (!reply.ok) return "This link has been used or has expired.";
    localStorage.setItem(KEY, (await reply.json()).token);
    return undefined;
  } catch {
    return "This recorder does not answer.";
  }
}
