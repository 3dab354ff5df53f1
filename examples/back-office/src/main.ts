import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { Cluster } from "./cluster.js";

const USAGE = `usage: node dist/main.js book REGION FROM TO MW
       node dist/main.js follow CURSOR-FILE
Set PREARM_PROFILE, and NODE_EXTRA_CA_CERTS to a file with the profile's ca. PREARM_TOKEN replaces the profile's token.`;

function connect(): Cluster {
  const path = process.env.PREARM_PROFILE;
  if (!path) throw new Error(USAGE);
  const profile = JSON.parse(readFileSync(path, "utf8")) as { nodes: string[]; token: string };
  return new Cluster(profile.nodes, process.env.PREARM_TOKEN ?? profile.token);
}

async function book(region: string, from: string, to: string, mw: string) {
  const watts = Math.round(Number(mw) * 1e6);
  if (mw.trim() === "" || !Number.isFinite(watts)) throw new Error(`"${mw}" is not a number of megawatts`);
  const { contract } = await connect().book([{ region, from, to, share_w: watts }]);
  console.log(JSON.stringify(contract.blocks));
}

// The cursor is saved after its item is printed, so a crash in between prints that one again. A real
// back office stores the two in one transaction.
async function follow(file: string) {
  for await (const item of connect().follow(existsSync(file) ? readFileSync(file, "utf8").trim() : undefined)) {
    console.log(JSON.stringify(item));
    writeFileSync(`${file}.new`, item.cursor);
    renameSync(`${file}.new`, file);
  }
}

try {
  const [command, first, from, to, mw] = process.argv.slice(2);
  if (command === "book" && first && from && to && mw) await book(first, from, to, mw);
  else if (command === "follow" && first) await follow(first);
  else throw new Error(USAGE);
} catch (error) {
  console.error(error instanceof Error ? error.message : error);
  process.exitCode = 1;
}
