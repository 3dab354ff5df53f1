// The panel that says how the cluster is.
import { el, panel } from "./dom.js";
import { date, show } from "./feed.js";
import { plural } from "./format.js";

function margin(canLose) {
  if (canLose < 0) return el("strong.alarm", { id: "margin" }, "No quorum");
  if (canLose === 0) return el("strong.alarm", { id: "margin" }, "Can lose no node");
  return el(`strong.${canLose === 1 ? "warning" : ""}`, { id: "margin" }, `Can lose ${plural(canLose, "node")}`);
}

function nodeState(node, groups) {
  const seats = groups.flatMap((group) => group.seats).filter((seat) => seat.node === node.id);
  const any = (state) => seats.some((seat) => seat.state === state);
  if (!node.reachable) return ["down", "alarm"];
  if (!node.newest_format) return ["congested", "warning"]; // it is heard, but has not told of itself in time
  if (seats.some((seat) => seat.hung)) return ["hung", "warning"];
  if (any("halted")) return ["halted", "warning"];
  if (any("census")) return ["in census", "warning"];
  if (any("catching_up")) return [groups.some((group) => group.leader) ? "catching up" : "no leader", "warning"];
  if (node.slow) return ["slow", "warning"];
  if (node.draining) return ["draining", "warning"];
  return [`leads ${groups.filter((group) => group.leader === node.id).length}`, ""];
}

export function clusterPanel({ cluster }) {
  const body = el("div.stack");
  const node = panel(".cluster", "Cluster", "", body);

  const draw = ({ can_lose, nodes, groups }) => [
    margin(can_lose),
    el("ul.nodes", nodes.map((node) => {
      const [state, tone] = nodeState(node, groups);
      // One mark for each group, so that a seat in trouble shows where it is.
      const seats = groups.map((group) => {
        const seat = group.seats.find((seat) => seat.node === node.id);
        return el(`i.${seat?.state ?? "none"}`, { title: seat && `${group.region ?? "fleet"}: ${seat.waiting ?? seat.state.replace("_", " ")}` });
      });
      return el(`li.${tone}`, { id: `node-${node.id}`, title: `${node.api} ${node.version ?? ""}` },
        el("span", node.name, node.zone && el("span.quiet", ` ${node.zone}`)), el("span.seats", seats), el("span", state));
    })),
  ];

  function update() {
    const groups = cluster.value?.groups;
    date(node, cluster, groups && `${groups.filter((group) => group.leader).length} of ${groups.length} groups led`);
    show(body, cluster, draw);
  }
  return { node, update };
}
