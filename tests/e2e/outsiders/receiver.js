// node receiver.js HOST FOLDER: a webhook receiver that checks each request with the reference
// library, and prints it as a line of JSON. For the path /NAME, the secret is in FOLDER/NAME.secret.
// FOLDER/NAME.answer may have a status, or "hang".
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { Webhook } from "standardwebhooks";

const [host, folder] = process.argv.slice(2);
const read = (name) => (existsSync(folder + name) ? readFileSync(folder + name, "utf8") : "");
const print = (line) => console.log(JSON.stringify(line));

function verified(request, body) {
  try {
    return new Webhook(read(`${request.url}.secret`)).verify(body, request.headers);
  } catch {
    return null;
  }
}

const server = createServer(async (request, response) => {
  const body = await text(request).catch(() => "");
  const answer = read(`${request.url}.answer`) || "204";
  const { url: path, headers, socket } = request;
  const from = socket.remoteAddress;
  print({ event: "request", path, from, headers, answer, payload: verified(request, body) });
  if (answer !== "hang") response.writeHead(Number(answer), { Location: "/elsewhere" }).end();
});
server.listen(0, host, () => print({ event: "listening", port: server.address().port }));
