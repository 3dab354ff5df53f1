import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import createClient, { type Client } from "openapi-fetch";
import type { components, paths } from "./api.js";

export type Schemas = components["schemas"];
type Node = Client<paths>;

interface Answer<T> {
  data?: T;
  error?: Schemas["ErrorModel"];
  response: Response;
}

/** A Refusal is an answer that asking again will not change. */
export class Refusal extends Error {}

/** Longer than the feed's own wait, so that only a silent node is given up. */
const PATIENCE_MS = 40_000;
const PAUSE_MS = 500;
const TRIES_OF_A_CHANGE = 20;

export class Cluster {
  readonly #nodes: Node[];

  constructor(addresses: string[], token: string) {
    this.#nodes = addresses.map((address) =>
      createClient<paths>({
        baseUrl: `https://${address}`,
        headers: { Authorization: `Bearer ${token}` },
        fetch: (request) => fetch(request, { signal: AbortSignal.timeout(PATIENCE_MS) }),
      }),
    );
  }

  /** Asks one node after another, until one answers or refuses. */
  async #ask<T>(tries: number, call: (node: Node) => Promise<Answer<T>>): Promise<T> {
    for (;;) {
      const [node] = this.#nodes;
      if (!node) throw new Error("the profile lists no node");
      try {
        const { data, error, response } = await call(node);
        if (data !== undefined) return data;
        const reason = [error?.detail ?? response.statusText, ...(error?.errors ?? []).map((fault) => fault.message)].join(": ");
        // 412 only asks for a newer turn, which the next try fetches.
        throw response.status < 500 && response.status !== 412 ? new Refusal(reason) : new Error(reason);
      } catch (error) {
        if (error instanceof Refusal || --tries === 0) throw error;
        console.error(`trying another node: ${String(error)}`);
      }
      this.#nodes.push(...this.#nodes.splice(0, 1));
      await sleep(PAUSE_MS);
    }
  }

  /** Books all of the results or none, and once, however often it has to be sent. */
  book(results: Schemas["Result"][]): Promise<Schemas["ContractStatus"]> {
    const change = randomUUID();
    return this.#ask(TRIES_OF_A_CHANGE, async (node) => {
      const health = await node.GET("/healthz", { parseAs: "text" });
      const header = { "Prearm-Turn": health.response.headers.get("Prearm-Turn") ?? "", "Prearm-Change": change };
      return node.POST("/v1/contract/results", { params: { header }, body: { results } });
    });
  }

  /** Yields each item after a cursor, once and in order, and waits through outages. With no cursor it begins at the oldest. */
  async *follow(after?: string): AsyncGenerator<Schemas["FeedItem"]> {
    for (;;) {
      const page = await this.#ask(Infinity, (node) => node.GET("/v1/feed", { params: { query: { after } } }));
      yield* page.items;
      after = page.next;
    }
  }
}
