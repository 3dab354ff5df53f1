// A real OpenID Connect provider, for the console at the address given. It prints its own address.
// Any password will do. A person's groups are the words of their login after the first: "ann control-room".
import { createServer } from "node:http";
import Provider from "oidc-provider";

const server = createServer();
await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));
const issuer = `http://127.0.0.1:${server.address().port}`;

const client_secret = process.env.PREARM_OIDC_CLIENT_SECRET; // the nodes read it too
const provider = new Provider(issuer, {
  clients: [{ client_id: "console", ...(client_secret ? { client_secret } : { token_endpoint_auth_method: "none" }), redirect_uris: [process.argv[2]] }],
  claims: { email: ["email", "email_verified"], groups: ["groups"] },
  conformIdTokenClaims: false,
  findAccount(_, id) {
    const [name, ...groups] = id.split(" ");
    return { accountId: id, claims: () => ({ sub: id, email: `${name}@example.com`, email_verified: true, groups }) };
  },
});
// Its own pages fetch a font from the internet. And it is to remember nobody, so that each sign-in can be another person's.
provider.use(async (ctx, next) => {
  ctx.req.headers.cookie = ctx.path === "/auth" ? "" : ctx.req.headers.cookie;
  await next();
  if (typeof ctx.body === "string") ctx.body = ctx.body.replace(/@import .*/, "");
});
server.on("request", provider.callback());
console.log(issuer);
