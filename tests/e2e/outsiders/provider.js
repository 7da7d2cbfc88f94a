// node provider.js HOST FOLDER CLIENT: an OpenID provider for one client, whose metadata is given as
// JSON. FOLDER/accounts.json has each account's claims. FOLDER/fault may name a way to misbehave.
// Any password will do. With FOLDER/tls.pem it speaks HTTPS.
import { createHmac, generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import Provider from "oidc-provider";

const [host, folder, client] = process.argv.slice(2);
const read = (name) =>
  existsSync(`${folder}/${name}`) ? `${readFileSync(`${folder}/${name}`)}` : "";
const print = (line) => console.log(JSON.stringify(line));
const newKey = () => generateKeyPairSync("rsa", { modulusLength: 2048 });
const [own, stranger, next] = [newKey(), newKey(), newKey()];

const pem = read("tls.pem");
const server = pem ? https.createServer({ key: pem, cert: pem }) : http.createServer();
await once(server.listen(0, host), "listening");
const issuer = `http${pem ? "s" : ""}://${host}:${server.address().port}`;

const provider = new Provider(issuer, {
  clients: [{ grant_types: ["authorization_code", "refresh_token"], ...JSON.parse(client) }],
  jwks: { keys: [{ ...own.privateKey.export({ format: "jwk" }), kid: "own" }] },
  claims: {
    email: ["email", "email_verified"],
    profile: ["preferred_username"],
    groups: ["groups"],
  },
  cookies: { keys: ["of a test"] },
  // Its own pages would load fonts from elsewhere.
  features: { devInteractions: { enabled: false }, revocation: { enabled: true } },
  renderError: (context, error) => (context.body = JSON.stringify(error)),
  rotateRefreshToken: true, // A second use of one then ends the whole grant.
  findAccount: (_context, sub) => {
    const claims = JSON.parse(read("accounts.json"), (_name, value) => value ?? undefined)[sub];
    return claims && { accountId: sub, claims: () => ({ sub, ...claims }) };
  },
});

async function interact(context) {
  const { params } = await provider.interactionDetails(context.req, context.res);
  if (context.method === "GET") {
    context.body = '<form method="post"><input name="login"><button>Go on</button></form>';
    return;
  }
  const accountId = new URLSearchParams(await text(context.req)).get("login");
  const grant = new provider.Grant({ accountId, clientId: params.client_id });
  grant.addOIDCScope(params.scope);
  const result = { login: { accountId }, consent: { grantId: await grant.save() } };
  context.redirect(await provider.interactionResult(context.req, context.res, result));
}

const encode = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");
const WRONG_CLAIMS = {
  issuer: { iss: "https://another.example" },
  audience: { aud: "another" },
  nonce: { nonce: "another" },
  subject: { sub: "another" },
  expired: { exp: 1000 },
};

function spoilt(token, fault) {
  const claims = {
    ...JSON.parse(Buffer.from(token.split(".")[1], "base64url")),
    ...WRONG_CLAIMS[fault],
  };
  const alg = { unsigned: "none", secret: "HS256" }[fault] ?? "RS256";
  const signed = `${encode({ alg, kid: fault === "new key" ? "next" : "own" })}.${encode(claims)}`;
  const key = { key: stranger, "new key": next }[fault] ?? own;
  const publicKey = own.publicKey.export({ type: "spki", format: "pem" });
  const signatures = {
    none: Buffer.of(),
    HS256: createHmac("sha256", publicKey).update(signed).digest(),
    RS256: sign("sha256", Buffer.from(signed), key.privateKey),
  };
  return `${signed}.${signatures[alg].toString("base64url")}`;
}

provider.use(async (context, proceed) => {
  const fault = read("fault");
  if (fault === "down") return void (context.status = 503);
  if (fault === "hung") return new Promise(() => {});
  if (context.path.startsWith("/interaction/")) return interact(context);
  await proceed();
  if (context.path === "/token") {
    print({ event: context.oidc.params.grant_type, status: context.status });
    if (fault === "no ID token") delete context.body.id_token;
    if (fault && context.body.id_token)
      context.body.id_token = spoilt(context.body.id_token, fault);
  }
  if (context.path === "/token/revocation") print({ event: "revocation", status: context.status });
  if (context.path === "/jwks" && fault === "new key")
    context.body = { keys: [{ ...next.publicKey.export({ format: "jwk" }), kid: "next" }] };
  const back = context.response.get("location");
  const changed = { state: "state", "mix-up": "iss" }[fault];
  if (changed && back?.includes("code=")) {
    const url = new URL(back);
    url.searchParams.set(changed, "another");
    context.set("location", url.href);
  }
});
server.on("request", provider.callback());
print({ event: "listening", issuer });
