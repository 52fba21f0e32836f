// An OpenID Connect issuer for trials, on loopback. It asks for no password, so anybody can be anybody.
//
//     node examples/kestrel/mocks/issuer.mjs 8081
//     curl -d grant_type=password -d username=ada http://127.0.0.1:8081/token
import { createHash, generateKeyPairSync, randomUUID, sign } from "node:crypto";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";

const AUDIENCE = "kestrel";
const port = Number(process.argv[2] ?? 8081);
const lifetimeSeconds = Number(process.argv[3] ?? 3_600);
const issuer = `http://127.0.0.1:${port}`;
const { publicKey, privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
const kid = randomUUID();
const requestsByCode = new Map();
const namesByRefreshToken = new Map();

const FORM = `<!doctype html><title>Sign in</title><link rel="icon" href="data:,">
<form method="post"><label>Your name <input name="login_hint" required autofocus></label> <button>Sign in</button></form>`;

function tokensOf(sub) {
  const iat = Math.floor(Date.now() / 1_000);
  const claims = { iss: issuer, aud: AUDIENCE, sub, iat, exp: iat + lifetimeSeconds };
  const signed = [{ alg: "RS256", kid }, claims]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  const token = `${signed}.${sign("sha256", Buffer.from(signed), privateKey).toString("base64url")}`;
  const refreshToken = randomUUID();
  namesByRefreshToken.set(refreshToken, sub);
  return {
    token_type: "Bearer",
    access_token: token,
    id_token: token,
    refresh_token: refreshToken,
    expires_in: lifetimeSeconds,
  };
}

/** Undefined if the grant is wrong. */
function nameIn(grant) {
  if (grant.grant_type === "password") return grant.username;
  if (grant.grant_type === "refresh_token") return namesByRefreshToken.get(grant.refresh_token);
  const request = requestsByCode.get(grant.code);
  requestsByCode.delete(grant.code);
  const challenge = createHash("sha256")
    .update(grant.code_verifier ?? "")
    .digest("base64url");
  return request?.code_challenge === challenge ? request.login_hint : undefined;
}

function authorize(request, response) {
  const back = URL.canParse(request.redirect_uri) ? new URL(request.redirect_uri) : undefined;
  if (back?.hostname !== "127.0.0.1" && back?.hostname !== "localhost") return response.writeHead(400).end();
  if (!request.login_hint) return response.writeHead(200, { "Content-Type": "text/html" }).end(FORM);
  const code = randomUUID();
  requestsByCode.set(code, request);
  back.search = new URLSearchParams({ code, state: request.state }).toString();
  return response.writeHead(303, { Location: back.href }).end();
}

createServer(async (request, response) => {
  const url = new URL(request.url, issuer);
  const given = Object.fromEntries([...url.searchParams, ...new URLSearchParams(await text(request))]);
  const reply = (status, json) =>
    response
      .writeHead(status, { "Content-Type": "application/json", "Access-Control-Allow-Origin": "*" })
      .end(JSON.stringify(json));
  switch (url.pathname) {
    case "/.well-known/openid-configuration":
      return reply(200, {
        issuer,
        jwks_uri: `${issuer}/keys`,
        authorization_endpoint: `${issuer}/authorize`,
        token_endpoint: `${issuer}/token`,
      });
    case "/keys":
      return reply(200, { keys: [{ ...publicKey.export({ format: "jwk" }), kid }] });
    case "/authorize":
      return authorize(given, response);
    case "/token": {
      const name = nameIn(given);
      return name ? reply(200, tokensOf(name)) : reply(400, { error: "invalid_grant" });
    }
    default:
      return reply(404, {});
  }
}).listen(port, "127.0.0.1", () => console.log(`Issuing tokens at ${issuer}`));
