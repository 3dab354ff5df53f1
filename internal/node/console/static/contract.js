// What has been sold, and changing it. Every change is previewed first.
import { ask, glance, operates, put, remove } from "./api.js";
import { calendar, envelope } from "./axes.js";
import { dialog, field, select } from "./dialog.js";
import { el, figures, fill, panel, table } from "./dom.js";
import { date, show } from "./feed.js";
import { exactDuration, exactScale, fixed, powerScale, productName, productNames, UNKNOWN } from "./format.js";
import { numberField } from "./number.js";
import { covering, plot } from "./plot.js";
import { onOffer } from "./reserve.js";
import { ahead, fromInput, minute, toInput, zone } from "./time.js";
import { seconds } from "./watch.js";
import { reworded } from "./wording.js";

const HOUR = 3600;
const DAY = 24 * HOUR;

/** @param {Record<string, number>} shares */
const total = (shares) => Object.values(shares).reduce((sum, w) => sum + w, 0);
const sharesIn = (contract, block) => ({ ...contract.shares_w, ...block?.shares_w });
// A sale is the standing contract, or a block.
const productIn = (sale, region) => sale.products?.[region] ?? sale.product;
const productsIn = (contract, sale) => productNames(regionsOf(contract).map((region) => productIn(sale, region) ?? productIn(contract, region)));
const regionsOf = (contract) => Object.keys(contract.shares_w);
// regionsIn names those to which a block gives a share, or another product than their standing one.
const regionsIn = (contract, block) => regionsOf(contract).filter((name) =>
  Object.hasOwn(block.shares_w ?? {}, name) || !sameProduct(productIn(block, name) ?? productIn(contract, name), productIn(contract, name)));
// priceIn words a sale's price. It speaks of a missing one only where the region otherwise earns.
const priceIn = (contract, block, name) => block.prices?.[name] ? ` at ${block.prices[name]}` : contract.prices?.[name] ? ", with no price" : "";

/** The market's midnight so many days after a time. @param {number} now @param {number} days */
function midnight(now, days) {
  const shown = (Math.floor((now + ahead(now)) / DAY) + days) * DAY;
  return shown - ahead(shown - ahead(now));
}

export function contractPage({ watch, user, follow }) {
  const status = follow(() => glance("v1/contract"), 3);
  const may = operates(user);
  const [edit, book, disarm, arm] = [["edit", "Change…", editStanding], ["book", "Book a block…", editBlock], ["disarm", "Stand down…", standDown], ["arm", "Arm again…", armAgain]]
    .map((/** @type {any[]} */ [id, label, open]) => el("button", { id, onclick: () => open(status, watch.now) }, label));
  const [standing, blocks] = [el("div.stack.scroll"), el("div.scroll", { id: "blocks" })];
  const sold = soldPanel(watch, status);
  const panels = [
    panel(".standing", "Standing contract", "", standing, el("div.buttons", edit, disarm, arm)),
    panel(".blocks", "Booked blocks", "", blocks, el("div.buttons", book)),
  ];

  function drawStanding({ contract, changing, unconfirmed, stood_down = [] }) {
    const [whole, power] = [[total(contract.shares_w)], Object.values(contract.shares_w)].map(exactScale);
    const offer = (name) => {
      const region = watch.capacity.value?.regions.find((r) => r.name === name);
      return !region || region.unknown_shards || watch.capacity.old ? el("span.stale", UNKNOWN) : power.text(onOffer(region));
    };
    return [
      unconfirmed && el("p.stale", "Not confirmed: this node cannot reach the fleet group's leader, so the contract may have changed since."),
      figures([
        ["Sold", whole.text(total(contract.shares_w)), whole.unit], ["Product", productsIn(contract, contract)], ["Lease", exactDuration(contract.lease_s)],
        ["Check-in", exactDuration(contract.check_in_s)], ["Default sustain", exactDuration(contract.sustain_s)],
      ]),
      changing && el("p.warning", "A change is rolling out: shares shrink first, and none may grow yet."),
      table(["Region", "<Product", `Share, ${power.unit}`, "On offer now", "May cover"], regionsOf(contract).map((name) =>
        [[name, stood_down.includes(name) && el("span.warning", " stood down")], productName(productIn(contract, name)),
          power.text(contract.shares_w[name]), offer(name), `${contract.cover_percent[name]}%`])),
    ];
  }

  function drawBlocks({ contract }) {
    const booked = contract.blocks?.filter((block) => seconds(block.to) > watch.now) ?? [];
    if (booked.length === 0) return el("p.quiet", "None: the standing contract applies.");
    const power = exactScale(booked.map((block) => total(sharesIn(contract, block))));
    const cancel = (block) => el("button", { "data-block": `${block.from} of ${contract.based_on}`, onclick: () => cancelBlock(status, block, watch.capacity.value) }, "Cancel…");
    const sales = (block) => regionsIn(contract, block).map((name) => {
      const watts = sharesIn(contract, block)[name];
      return el("div", `${name}: ${exactScale([watts]).full(watts)} of ${productName(productIn(block, name) ?? productIn(contract, name))}${watts ? priceIn(contract, block, name) : ""}`);
    });
    return table(["From", "<To", "<Regions", `Fleet, ${power.unit}`, ""], booked.map((block) =>
      [minute(block.from), minute(block.to), el("td.words.wrapped", regionsIn(contract, block).length ? sales(block) : "all, as they stand"), power.text(total(sharesIn(contract, block))), may ? cancel(block) : ""]));
  }

  function update() {
    panels.forEach((node) => date(node, status));
    show(standing, status, drawStanding);
    show(blocks, status, drawBlocks);
    edit.hidden = book.hidden = disarm.hidden = !may || !status.value;
    arm.hidden = !may || !status.value?.stood_down;
    sold.update();
  }
  return { node: el("div.contract", sold.node, panels), update };
}

// soldPanel draws what is sold against the present offer, from now until the end of tomorrow.
function soldPanel(watch, status) {
  const period = () => [watch.now, midnight(watch.now, 2)];
  let power = powerScale(0);
  let region = "";
  const sold = plot({
    title: "What is sold, until the end of tomorrow",
    lines: [{ label: "on offer now", tone: "bar", dashed: true }, { label: "sold", tone: "bright", filled: true, stepped: true }],
    x: calendar(period),
    y: { text: (v) => `${fixed(v, power.digits)} ${power.unit}`, range: covering(0, 1) },
  });
  const choices = el("div.chips.fixed");
  const node = panel(".wide.ahead", "Today and tomorrow", "", choices, sold.nodes);

  function update() {
    if (!status.value) return;
    const { contract } = status.value;
    fill(choices, ["", ...regionsOf(contract)].map((name) =>
      el("button.choice", { "data-region": name, "aria-pressed": String(name === region), onclick: () => ((region = name), update()) }, name || "Fleet")));
    const [from, to] = period();
    const edges = contract.blocks?.flatMap((block) => [block.from, block.to].map(seconds)) ?? [];
    const times = [...new Set([from, to, ...edges.filter((time) => from < time && time < to)])].sort((a, b) => a - b);
    const due = times.map((time) => sharesIn(contract, contract.blocks?.find((block) => seconds(block.from) <= time && time < seconds(block.to))))
      .map((shares) => (region ? shares[region] : total(shares)));
    const reserve = region ? watch.capacity.value?.regions.find(({ name }) => name === region) : watch.capacity.value?.fleet;
    const offer = reserve?.unknown_shards === 0 ? onOffer(reserve) : null;
    power = exactScale(due);
    date(node, status, `${power.unit}, by ${zone()} time`);
    sold.draw([times, times.map(() => power.of(offer)), due.map(power.of)]);
  }
  return { node, update };
}

// Two of the seller's own products may have one name.
const sameProduct = (a, b) => JSON.stringify(a) === JSON.stringify(b);
const isNamesake = (a, b) => productName(a) === productName(b) && !sameProduct(a, b);
const nameBeside = (product, other) => `${isNamesake(product, other) ? "another " : ""}${productName(product)}`;

// saleFields returns inputs for each region's megawatts and product, and a way to read them.
// A block's begin empty, and those that stay so are left out, so that it changes no other sale.
function saleFields(contract, ofBlock) {
  const regions = regionsOf(contract);
  const sold = regions.map((name) => productIn(contract, name));
  const label = (product) => sold.some((other) => isNamesake(product, other))
    ? `${productName(product)}, as in ${regions[sold.findIndex((other) => sameProduct(product, other))]}` : productName(product);
  const forDips = envelope.presets.filter((name) => name !== envelope.envelope.continuous);
  const products = new Map([...forDips, ...sold].map((product) => [label(product), product]));
  const choices = [...(ofBlock ? [["", "as it is"]] : []), ...products.keys()];
  const chosen = regions.map((name) => select({ "data-product": name, "aria-label": `The product of ${name}` }, choices, ofBlock ? "" : label(productIn(contract, name))));
  const all = select({ id: "product", onchange: () => all.value && chosen.forEach((one) => (one.value = all.value)) }, ["", ...products.keys()]);
  const shares = regions.map((name) =>
    numberField(`The share of ${name}`, ofBlock ? undefined : contract.shares_w[name], 6, { "data-share": name, placeholder: ofBlock && "as it is" }));
  const byRegion = (read) => Object.fromEntries(regions.map((name, i) => [name, read(i)]));
  function read() {
    const sale = { products: byRegion((i) => products.get(chosen[i].value)), shares_w: byRegion((i) => shares[i].read()) };
    const kept = Object.values(sale.products).some((product) => sameProduct(product, contract.product));
    return ofBlock ? sale : { ...sale, product: kept ? contract.product : sale.products[regions[0]] };
  }
  return { nodes: [field("One product for all", all), el("div.fields", regions.map((name, i) => field(`${name}, MW`, [shares[i].node, chosen[i]])))], read };
}

// A form sends back the contract that it was opened on, so it cannot undo a change that was made meanwhile.
function editStanding(status) {
  const contract = { ...status.value.contract, blocks: undefined, prices: undefined };
  const sale = saleFields(contract, false);
  const terms = [["lease", "Lease"], ["check_in", "Check-in"], ["sustain", "Sustain"]]
    .map(([id, name]) => ({ id, name, ...numberField(name, Math.round(1000 * contract[`${id}_s`]), 3, { id }) }));
  dialog("Change the standing contract", [el("div.fields", terms.map(({ name, node }) => field(`${name}, s`, node))), sale.nodes], {
    label: "Preview",
    stays: true,
    run: (close) => preview(status, close, { ...contract, ...sale.read(), ...Object.fromEntries(terms.map(({ id, read }) => [`${id}_s`, read() / 1000])) }),
  });
}

function editBlock(status, now) {
  const { contract } = status.value;
  const [from, to] = ["from", "to"].map((id, i) => el("input", { id, type: "datetime-local", value: toInput(midnight(now, 1) + i * HOUR) }));
  const sale = saleFields(contract, true);
  const time = (input) => new Date(1000 * fromInput(input.value)).toISOString();
  dialog("Book a block", [el("div.fields.pair", field(`From, in ${zone()}`, from), field("To", to)), sale.nodes], {
    label: "Preview",
    stays: true,
    run: (close) => preview(status, close, { ...contract, blocks: [{ from: time(from), to: time(to), ...sale.read() }] }),
  });
}

function changeTable(regions) {
  const power = exactScale(regions.flatMap((r) => [r.before_w, r.after_w]));
  const same = (r) => Number(r.after_w === r.before_w);
  return table(["Region", "<Product", `Before, ${power.unit}`, "After", "On offer now"], regions.toSorted((a, b) => same(a) - same(b)).map((r) => [
    r.region, r.product_before && r.product_before !== r.product ? el("b", `${r.product_before} → ${r.product}`) : r.product,
    power.text(r.before_w), el(r.after_w === r.before_w ? "span.quiet" : "b", power.text(r.after_w)),
    el(`span.${r.offered_w < r.after_w ? "warning" : ""}`, power.text(r.offered_w)),
  ]));
}

async function preview(status, closeForm, contract) {
  const { terms, periods, warnings } = await ask("v1/contract/preview", contract);
  const changes = terms.length + periods.length > 0;
  const oversold = warnings.some(({ code }) => ["cannot_fill", "share_misfit", "offer_unknown"].includes(code));
  dialog("What would change", el("div.stack", { id: "preview" },
    warnings.map((warning) => el("p.warning", reworded(warning.message))),
    !changes && el("p", "Nothing would change."),
    terms.map((term) => el("p", term)),
    periods.map((period) => [el("h2", period.from ? `${minute(period.from)} to ${minute(period.to)}` : "Standing"), changeTable(period.regions)]),
  ), changes && {
    label: warnings.length ? "Sell it anyway" : "Sell it",
    async run() {
      // The forms are filled in from the cluster's contract, so they cannot vouch for it after a restore.
      await put("v1/contract", contract, { "Prearm-Partial": "true", "Prearm-Oversell": String(oversold) });
      closeForm();
      status.refresh();
    },
  });
}

function cancelBlock(status, block, capacity) {
  const { contract } = status.value;
  const regions = regionsOf(contract).map((region) => ({
    region, product: productName(productIn(contract, region)), product_before: nameBeside(productIn(block, region) ?? productIn(contract, region), productIn(contract, region)),
    before_w: sharesIn(contract, block)[region], after_w: contract.shares_w[region],
    offered_w: onOffer(capacity?.regions.find((r) => r.name === region && r.unknown_shards === 0)),
  }));
  dialog("Cancel this block?",
    el("div.stack", { id: "preview" }, el("p", `From ${minute(block.from)} to ${minute(block.to)} the standing contract would apply.`), changeTable(regions)),
    { label: "Cancel the block", run: () => remove(`v1/contract/blocks/${block.from}?${new URLSearchParams({ based_on: contract.based_on })}`).then(() => status.refresh()) });
}

// arming asks for one of some regions, or all of them, and then arms them or stands them down.
function arming(status, regions, armed, label, effect) {
  const ALL = " "; // which is no region's name
  const choice = select({ id: "where" }, [["", "Choose…"], ...regions, [ALL, "All of these"]]);
  dialog(label, [field("Where", choice), effect], {
    label,
    async run() {
      if (!choice.value) throw new Error("Choose a region.");
      await put("v1/contract/arming", { regions: choice.value === ALL ? regions : [choice.value], armed });
      status.refresh();
    },
  });
}

const standDown = (status) => arming(status, regionsOf(status.value.contract), false, "Stand down", [
  el("p.warning", "Its homes give up their shares as they check in, whatever has been sold. This cancels no sale, so tell the buyer."),
  el("p", "A home that cannot be reached keeps its plan for a lease, and its fallback until it is heard."),
]);

const armAgain = (status) => arming(status, status.value.stood_down, true, "Arm again", el("p", "Its homes take up their shares of what is sold as they check in."));
