import { type User, UserManager } from "oidc-client-ts";

/** A token is replaced this long before its end, so that it outlasts the request that it goes with. */
const MARGIN_SECONDS = 30;

export interface Session {
  /** The same for as long as the page is open. */
  readonly subject: string;
  token(): Promise<string>;
}

const users = new UserManager({
  authority: import.meta.env.VITE_ISSUER ?? "http://127.0.0.1:8081",
  client_id: "kestrel",
  redirect_uri: `${location.origin}/`,
  automaticSilentRenew: false,
});

/**
 * Signs the visitor in by a redirect, unless the tab has done so already. The page then comes back with its
 * query. `?buyer=NAME` suggests to the issuer whom to sign in.
 */
export async function signIn(): Promise<Session> {
  if (new URLSearchParams(location.search).has("code")) {
    const { state } = await users.signinRedirectCallback();
    history.replaceState(null, "", `/${state}`);
  }
  const hint = new URLSearchParams(location.search).get("buyer") ?? undefined;
  const known = await users.getUser();
  if (!known || (hint && hint !== known.profile.sub)) return leaveForTheIssuer(hint);

  let user: User = known;
  let renewal: Promise<void> | undefined;
  async function renew(): Promise<void> {
    // The library refuses a new token of another subject.
    user = (await users.signinSilent().catch(() => null)) ?? (await leaveForTheIssuer(user.profile.sub));
    renewal = undefined;
  }
  return {
    subject: known.profile.sub,
    async token(): Promise<string> {
      if ((user.expires_in ?? 0) < MARGIN_SECONDS) renewal ??= renew();
      await renewal;
      return user.access_token;
    },
  };
}

async function leaveForTheIssuer(hint: string | undefined): Promise<never> {
  await users.signinRedirect({ state: location.search, ...(hint && { login_hint: hint }) });
  return new Promise(() => {});
}
