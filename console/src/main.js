/** @file Sign-in and navigation. */

/** @import { Status } from "./types.js" */
import { ApiClient, describeError } from "./api.js";
import { createApprovalsPage } from "./approvals.js";
import { closeDialog, getElement, setText } from "./dom.js";
import { startLiveView } from "./live.js";
import { pollOverview } from "./overview.js";
import { PaymentForm } from "./pay.js";
import { fetchAccountNames, setPayeeNames } from "./pay-form.js";
import { createSearchPage } from "./search.js";
import { createStatementsPage } from "./statements.js";

/** A proxy may serve several members below one origin, and a token must reach only its own. */
const TOKEN_KEY = `kupari.token${location.pathname}`;
const signInForm = getElement("sign-in", HTMLFormElement);
const tokenInput = getElement("token", HTMLInputElement);

/**
 * The reload ends every request and removes the member's data from the page.
 * @param {string} reason What the sign-in form then shows.
 */
function signOut(reason) {
  sessionStorage.removeItem(TOKEN_KEY);
  history.replaceState({ signOutReason: reason }, "");
  location.reload();
}

/** @param {Map<string, () => unknown>} loaders The function that each page calls when it opens. */
function showCurrentPage(loaders) {
  // Otherwise a review could be confirmed on a page that does not show its result.
  closeDialog();
  const requestedName = location.hash.slice(1);
  const currentName = loaders.has(requestedName) ? requestedName : "overview";
  for (const name of loaders.keys()) {
    getElement(`${name}-page`, HTMLElement).hidden = name !== currentName;
  }
  for (const link of document.querySelectorAll("a")) {
    link.ariaCurrent = link.hash === `#${currentName}` ? "page" : null;
  }
  getElement(`${currentName}-page`, HTMLElement)
    .querySelector("h1")
    ?.focus({ preventScroll: true });
  loaders.get(currentName)?.();
}

/**
 * @param {ApiClient} client
 * @param {Status} status
 * @param {string[]} memberNames
 */
function startConsole(client, status, memberNames) {
  const { member } = status;
  document.title = `${member} · Kupari`;
  setText("member-name", member);
  for (const element of document.querySelectorAll(".currency")) {
    element.textContent = status.currency;
  }
  setPayeeNames(memberNames, member);
  getElement("sign-out", HTMLElement).addEventListener("click", () => signOut(""));
  signInForm.remove();
  getElement("application", HTMLElement).hidden = false;

  client.onUnauthenticated = () =>
    signOut(
      "You were signed out, because your token was revoked or has expired. Ask your administrator for a new one.",
    );
  void pollOverview(client);
  document.body.classList.toggle("read-only", !client.canPay);
  getElement("read-only-badge", HTMLElement).hidden = client.canApprove;
  if (client.canApprove) {
    setText("pay-forbidden", "Your token can approve payments, but cannot enter them.");
  }
  const paymentForm = client.canPay ? new PaymentForm(client, status) : undefined;
  /** @type {Map<string, () => unknown>} */
  const loaders = new Map()
    .set("overview", startLiveView(client, member))
    .set("payments", createSearchPage(client))
    .set("approvals", createApprovalsPage(client))
    .set("pay", () => paymentForm?.openPage())
    .set("statements", createStatementsPage(client));
  addEventListener("hashchange", () => showCurrentPage(loaders));
  showCurrentPage(loaders);
}

/** @param {string} errorText */
function showSignIn(errorText) {
  signInForm.hidden = false;
  setText("sign-in-error", errorText);
  tokenInput.focus();
}

/** @param {string} token */
async function signIn(token) {
  const client = new ApiClient(token);
  /** @type {[Status, string[], {name: string, permissions: string[]}] | undefined} */
  const responses = await Promise.all([
    client.getJson("status"),
    fetchAccountNames(client),
    client.getJson("token"),
  ]).catch((error) => void showSignIn(describeError(error)));
  // The form is gone if it was submitted twice and the other attempt has succeeded.
  if (responses && signInForm.isConnected) {
    const [status, accountNames, { name, permissions }] = responses;
    /** @param {string} required */
    const hasPermission = (required) => [required, "admin"].some((it) => permissions.includes(it));
    if (!hasPermission("read")) {
      showSignIn("This token cannot read. Ask your administrator for one that can.");
      return;
    }
    client.canPay = hasPermission("pay");
    client.canApprove = hasPermission("approve");
    client.tokenName = name;
    sessionStorage.setItem(TOKEN_KEY, token);
    startConsole(client, status, accountNames);
  }
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  // Mail and chat programs add spaces, invisible characters and quotes around what is copied.
  const text = tokenInput.value.replace(/[^!-~]/g, "");
  void signIn(/kupari_(?:m_)?[0-9a-f]{64}/.exec(text)?.[0] ?? text);
});
const storedToken = sessionStorage.getItem(TOKEN_KEY);
if (storedToken === null) {
  showSignIn(history.state?.signOutReason ?? "");
  history.replaceState(null, "");
} else {
  void signIn(storedToken);
}
