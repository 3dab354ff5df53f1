// Plays the rules of docs/protocol.md on a make-believe clock. The test stands in for the link and the cluster.
const assert = require('node:assert/strict');
const { test } = require('node:test');
const { Controller } = require('./controller');
const { decodeReply, encodeRequest } = require('./protocol');
const { ID, newHome } = require('./testing');
const { curve, flags, join, option, uint } = require('./wire');

const CALM = 50_000;
const DIP = 49_500;
const EPOCH = 1_767_225_600_000; // the cluster's time at the first boot
const STEP = { w: 2000, level: 0 };
const STAGGER = Number(BigInt(`0x${ID}`) % 75_000n);

const grant = (version, changes) => ({ grant: { version, curve: STEP, lease: 120_000, sustain: 900_000, restore: 60, ...changes } });

class Bench {
  constructor(synced, bootTime = EPOCH) {
    this.home = newHome(synced);
    this.bootTime = bootTime;
    this.link = {
      gateways: { longestSilence: 40_000, newRound() {} },
      tick() {},
      ask: (request) => {
        const disk = JSON.parse(this.home.disk.synced);
        assert.deepEqual([request.boot, request.version], [disk.boot, disk.plan.version], 'synced before they are named');
        this.request = request;
        this.asking = true;
        this.sentAt = this.home.time;
      },
    };
    this.controller = new Controller(this.home, this.link);
  }

  // run passes time at one frequency, or with no readings.
  run(ms, frequency) {
    for (let i = 0; i < ms; i += 50) {
      this.home.time += 50;
      if (frequency) this.controller.read(frequency);
      this.controller.tick();
    }
  }

  // dip ends just after the release, and returns when the filtered readings crossed.
  dip(ms = 2000) {
    const crossedAt = this.home.time + 150;
    this.run(ms, DIP);
    this.run(1150, CALM);
    return crossedAt;
  }

  // reply gives the cluster's time as of the middle of the round trip.
  reply(fields) {
    const time = this.bootTime + (this.sentAt + this.home.time) / 2;
    this.answer({ recorded: 0, saved: 0, time, era: 1, next: 20_000, ...fields });
  }

  answer(reply) {
    this.asking = false;
    this.link.onReply(reply, this.request, this.sentAt);
  }

  get watts() { return this.home.battery.watts; }
}

// armed returns a device with a plan of version 1, a good fix and no open request.
function armed(changes) {
  const bench = new Bench();
  bench.run(50, CALM);
  bench.reply();
  bench.run(200, CALM);
  bench.reply({ ...grant(1, changes), confirm: true });
  bench.reply({ recorded: 1 });
  bench.run(2000, CALM);
  return bench;
}

test('rule 1: an old disk takes the numbers that it is told', () => {
  const bench = new Bench();
  bench.run(50, CALM);
  const { nonce } = bench.request;
  bench.reply({ restart: 9, ...grant(5) });
  const { boot, sequence, version } = bench.request;
  assert.deepEqual([boot, sequence, version, bench.request.nonce], [9, 1, 0, nonce]);
  bench.reply({ lastReport: 30 });
  bench.dip();
  assert.equal(bench.request.nonce, undefined);
  assert.equal(bench.request.reports[0].number, 31);
  bench.run(10_000, CALM);
  assert.equal(bench.request.nonce, nonce, 'after giving a request up for its age');
});

test('rules 6 and 12: the lease runs from the sending, and then the fallback takes over', () => {
  const bench = armed();
  bench.run(18_000 + 3000, CALM); // the renewal takes 3 s
  bench.reply({ ...grant(2), confirm: true });
  assert.equal(bench.request.left, 120_000 - 60 - 3000);
  bench.run(117_000, CALM);
  bench.run(150, DIP);
  assert.equal(bench.watts, 300);
});

test('the envelope: a grant that breaks it is refused whole, and asked for again', () => {
  const outside = [
    { curve: { w: 5001, level: 0 } }, { lease: 3_600_001 }, { sustain: 3_555_001 }, { sustain: 9999 }, { version: 1 }, { version: 2 ** 40 },
    { curve: STEP, trigger_mhz: 49_700 },
  ];
  for (const changes of outside) {
    const bench = armed();
    bench.home.credential.envelope.trigger_mhz = changes.trigger_mhz ?? 49_799;
    bench.run(18_000, CALM);
    const { sequence } = bench.request;
    bench.reply({ ...grant(2, changes), confirm: true });
    bench.run(1000, CALM);
    const { request } = bench;
    assert.deepEqual([request.sequence, request.ackOnly, request.version], [sequence + 1, false, 1], JSON.stringify(changes));
  }
});

test('the envelope: the fallback lasts for the least sustain time', () => {
  const bench = armed({ lease: 1000, sustain: 10_000 });
  bench.run(10_000, DIP);
  assert.equal(bench.watts, 300);
});

test('rule 8: an offer that falls below the share is news, and 80% if it overtakes a request', () => {
  const bench = armed();
  bench.home.battery.spare = 1900;
  bench.run(50, CALM);
  assert.equal(bench.request.offer, 1900);
  bench.home.battery.spare = 1800;
  bench.run(50, CALM);
  assert.equal(bench.request.offer, 1440);
});

test('rules 10 and 11: two wild readings start nothing, and a silent sensor ends the activation', () => {
  const bench = armed();
  bench.run(100, DIP);
  bench.run(500, CALM);
  assert.equal(bench.watts, 0);
  bench.run(1150, DIP);
  bench.run(1000);
  assert.equal(bench.request.offer, 0);
  bench.run(9000);
  const [{ earlyEnd, duration }] = bench.request.reports;
  assert.deepEqual([bench.request.offer, earlyEnd, duration], [0, true, 11_000]);
});

test('rule 10: what is delivered in a pause of the sensor is reported', () => {
  for (const curve of [STEP, { w: 2000, line: true, level: 0 }]) {
    for (const pause of [1200, 5000, 9500]) {
      const bench = armed({ curve });
      bench.run(4000, DIP);
      bench.run(pause);
      bench.run(50, DIP);
      assert.equal(bench.watts, 2000);
      bench.dip(4950);
      const joules = bench.request.reports.reduce((sum, { energy }) => sum + energy / 1000, 0);
      const given = 2 * (9000 + pause + (curve.line ? 0 : 1000));
      assert.ok(Math.abs(joules - given) < given / 100, `${joules} J for ${given} J, with a pause of ${pause} ms`);
    }
  }
});

test('rule 10: readings that come too seldom end the activation 11 s after the dip was last seen', () => {
  const bench = armed();
  bench.run(1150, DIP);
  for (let i = 0; i < 10; i++) {
    bench.run(1050);
    bench.run(50, CALM);
  }
  const [{ earlyEnd, duration, depth }] = bench.request.reports;
  assert.deepEqual([earlyEnd, duration, depth], [true, 12_000, 300]);
});

test('rule 13: a response ends at the device\'s own moment after the sustain time, and rule 14 lets no second one begin', () => {
  const bench = armed({ sustain: STAGGER + 1 });
  bench.run(STAGGER + 75_000, DIP);
  assert.equal(bench.watts, 2000);
  bench.run(200, DIP);
  assert.equal(bench.watts, 0);
  bench.run(20_000, DIP);
  bench.reply(grant(2));
  bench.run(1000, DIP);
  assert.deepEqual([bench.watts, bench.request.offer, bench.request.version], [0, 0, 1]);
});

test('rule 13: a fallback that begins in a second dip waits for the load of the first', () => {
  const bench = armed();
  bench.dip();
  bench.reply({ saved: 1, ...grant(2, { curve: { w: 0 }, lease: 1000 }) });
  bench.run(1500, DIP);
  assert.equal(bench.watts, 2000);
  bench.run(45_000, DIP);
  assert.equal(bench.watts, 300);
});

test('rule 13: a smaller response in a second dip leaves the load of the first off until its slot', () => {
  const bench = armed();
  bench.dip();
  bench.reply({ saved: 1, ...grant(2, { curve: { w: 1, level: 0 } }) });
  bench.reply({ recorded: 2, next: 1000 });
  bench.run(1500, DIP);
  assert.deepEqual([bench.watts, bench.request.holding, bench.request.unanswered, bench.request.offer], [2000, STEP, true, 1]);
  bench.run(55_000, DIP);
  assert.deepEqual([bench.watts, bench.request.holding.w, bench.request.unanswered], [1, 1, false]);
});

test('rule 14: a running response takes no more than its own curve, and one that has not begun begins at once', () => {
  const running = armed();
  running.run(18_000, DIP);
  running.reply(grant(2, { curve: { w: 2500, level: 0 } }));
  running.run(1000, DIP);
  assert.equal(running.request.version, 1);
  running.reply({ ...grant(3), confirm: true });
  assert.deepEqual([running.request.version, running.request.holding], [3, STEP]);
  running.reply({ recorded: 3, next: 1000 });
  running.run(1100, DIP);
  running.reply({ ...grant(4, { curve: { w: 500, line: true } }), confirm: true });
  assert.deepEqual([running.request.version, running.request.holding, running.watts], [4, STEP, 2000]);

  const waiting = armed({ curve: { w: 0 } });
  waiting.run(18_000, DIP);
  assert.ok(waiting.request.frozen && waiting.request.unanswered);
  waiting.reply(grant(2));
  assert.equal(waiting.watts, 2000);
});

test('rule 14: a running response is not offered for a longer plan', () => {
  for (const [sustain, offer] of [[30_000, 2000], [900_000, 500]]) {
    const bench = armed({ sustain: 30_000 });
    bench.run(18_000, DIP);
    bench.home.battery.canHold = (ms) => (ms > 15_000 ? 500 : 3000);
    bench.reply({ ...grant(2, { sustain }), confirm: true });
    assert.deepEqual([bench.request.version, bench.request.offer, bench.watts], [2, offer, 2000]);
  }
});

test('rule 15: the release is reported at once, re-arming takes two trips, and the load comes back by its id', () => {
  const bench = armed();
  const crossedAt = bench.dip();
  const releasedAt = bench.home.time;
  const [report] = bench.request.reports;
  assert.deepEqual([report.crossing.time, report.duration, report.energy, report.lateStart], [EPOCH + crossedAt, 3000, 5_950_000, false]);
  bench.reply({ saved: 1, ...grant(2) });
  assert.deepEqual([bench.request.ackOnly, bench.request.reports, bench.request.holding], [true, [], STEP]);
  bench.reply({ recorded: 2 });

  while (bench.watts > 0) bench.run(50, CALM);
  assert.equal(bench.home.time - releasedAt, Math.ceil(Number(BigInt(`0x${ID}`) % 44_800n) / 50) * 50, 'slot 60 is not its own');
  assert.equal(bench.request.holding.w, 0);
});

test('rule 15: a release within the sustain time restores the load in its slot, and a later one at its own moment', () => {
  const slotDelay = Number(BigInt(`0x${ID}`) % 44_800n);
  const restoredAfter = (sustain, dip) => {
    const bench = armed({ sustain });
    const beganAt = bench.home.time;
    bench.run(dip, DIP);
    while (bench.watts > 0) bench.run(50, CALM);
    return bench.home.time - beganAt;
  };
  const ownMoment = STAGGER + 75_000;
  const early = restoredAfter(ownMoment - 100, ownMoment - 1500);
  assert.ok(Math.abs(early - (ownMoment - 350 + slotDelay)) < 200, `restored after ${early} ms`);
  const late = restoredAfter(STAGGER + 100, STAGGER - 500);
  assert.ok(Math.abs(late - ownMoment) < 300, `restored after ${late} ms`);
});

test('a step above level 0 comes back on after 0.3 s, then after 3.6 s, then not at all', () => {
  const bench = armed({ curve: { w: 2000, level: 10 } });
  for (const [clearFor, watts] of [[350, 0], [3650, 0], [20_000, 2000]]) {
    bench.run(200, 49_700);
    bench.run(5000, 49_707);
    bench.run(clearFor, 49_708);
    assert.equal(bench.watts, 2000);
    bench.run(50, 49_708);
    assert.equal(bench.watts, watts);
  }
});

test('it comes back on 0.3 s after a recovery of over 25 mHz, until its third shedding', () => {
  const bench = armed({ curve: { w: 2000, level: 10 } });
  for (let shed = 1; shed <= 3; shed++) {
    bench.run(200, 49_700);
    assert.equal(bench.watts, 2000);
    bench.run(400, 49_726);
    assert.equal(bench.watts, shed < 3 ? 0 : 2000);
  }
});

test('rule 18: a long, restless response goes in parts, and each request keeps to 1,100 bytes', () => {
  const bench = armed({ curve: { w: 5000, line: true } });
  for (let i = 0; i < 500; i++) bench.run(200, 49_550 + ((i * 37) % 200));
  bench.run(1150, CALM);
  const [{ power }] = JSON.parse(bench.home.disk.synced).reports.unsaved;
  const sent = [];
  for (let last = false; !last;) {
    const { part, reports } = bench.request;
    const piece = part ?? reports[0];
    assert.ok(encodeRequest(bench.request).length <= 1100);
    assert.equal(piece.skipped, sent.length);
    sent.push(...piece.power);
    last = !part;
    bench.reply({ partSaved: true, saved: last ? 1 : 0 });
  }
  assert.deepEqual(sent, power);
  assert.ok(power.length > 500 && power.length <= 64 * 11, `${power.length} points in 101 s`);
  assert.deepEqual(JSON.parse(bench.home.disk.synced).reports.unsaved, []);
});

test('rule 4: a late reply lets the open request live longer', () => {
  const bench = new Bench();
  bench.run(30_000, CALM);
  const { sequence } = bench.request;
  bench.link.onLateReply(0);
  bench.run(30_000, CALM);
  assert.equal(bench.request.sequence, sequence);
});

// hostileReply returns a reply as it is decoded, or nothing if it is malformed. pick chooses among its arguments.
function hostileReply(pick, { boot, sequence, version }) {
  const most = Number.MAX_SAFE_INTEGER;
  const ms = (usual) => uint(pick(usual, usual, usual, 0, 1, 2 ** 32));
  const body = join(
    uint(3), uint(boot), uint(sequence), flags(pick(true, false), false, pick(true, false)), uint(pick(version, most)), uint(pick(0, 0, most)),
    uint(pick(EPOCH, 0, 1, 2 ** 42, 2 ** 43 - 1000, 2 ** 43)), uint(pick(1, 1, 2 ** 32 - 1, most)), ms(1000), ms(1000),
    uint(pick(version + 1, version + 1000, most)), curve(STEP), ms(120_000), ms(900_000), uint(pick(0, 127)),
    pick([], [], [], option(8, uint(pick(0, 2 ** 32 - 1)))), pick([], option(9, uint(pick(2 ** 52 - 1, most)))), 0,
  );
  try {
    return decodeReply(body);
  } catch {
    return undefined;
  }
}

function assertWithinLimits({ boot, version, reports }) {
  const within = (n, limit) => assert.ok(Number.isInteger(n) && n >= 0 && n <= limit, `${n} cannot be sent`);
  within(boot, 2 ** 32 - 1);
  within(version, Number.MAX_SAFE_INTEGER);
  for (const { number, crossing, notBefore, notAfter } of reports) {
    within(number, Number.MAX_SAFE_INTEGER);
    for (const { time, era } of [crossing, notBefore, notAfter].filter(Boolean)) {
      within(time, 2 ** 43);
      within(era, 2 ** 32 - 1);
    }
  }
}

test('after any replies, dips and reboots, a true cluster arms the device and saves its reports', () => {
  for (let seed = 1; seed <= 200; seed++) {
    let random = seed;
    const pick = (...choices) => {
      random = (random * 48_271) % 2_147_483_647;
      return choices[random % choices.length];
    };
    let bench = new Bench();
    const reboot = () => { bench = new Bench(bench.home.disk.synced); };
    const lie = () => {
      const reply = bench.asking && hostileReply(pick, bench.request);
      if (reply) bench.answer(reply);
    };
    for (let step = 0; step < 30; step++) {
      pick(lie, lie, lie, reboot, () => bench.dip(), () => bench.run(500, DIP), () => bench.run(pick(50, 45_000), CALM))();
      if (bench.request) assertWithinLimits(bench.request);
    }

    for (let ms = 0; ms < 240_000; ms += 500) {
      bench.run(500, CALM);
      const { version, ackOnly, reports } = bench.request;
      assertWithinLimits(bench.request);
      if (bench.asking) bench.reply({ recorded: version, saved: reports.at(-1)?.number ?? 0, ...(ackOnly ? {} : grant(version + 1)) });
    }
    assert.deepEqual([bench.request.curve, JSON.parse(bench.home.disk.synced).reports.unsaved], [STEP, []], `seed ${seed}`);
  }
});

test('rule 16: with no fix, reports wait for the first reply, and give their gap', () => {
  const bench = new Bench();
  const crossings = [bench.dip(), bench.dip()];
  assert.deepEqual(bench.request.reports, []);
  bench.reply();
  const [first, second] = bench.request.reports;
  assert.deepEqual([first.lateStart, first.gap, second.crossing.time], [true, undefined, EPOCH + crossings[1]]);
  assert.equal(second.gap, second.crossing.time - first.crossing.time);
});

test('rule 16: vague fixes hold a report back for three more replies, and no longer', () => {
  const bench = new Bench();
  bench.dip();
  for (let replies = 0; replies < 4; replies++) {
    assert.deepEqual(bench.request.reports, []);
    bench.run(1400, CALM);
    bench.reply();
  }
  assert.equal(bench.request.reports.length, 1);
});

test('rule 16: a dip between two power cuts, with no network, is bounded on both sides', () => {
  const first = armed();
  const second = new Bench(first.home.disk.synced, EPOCH + 60_000);
  second.run(2000, CALM);
  second.run(2200, DIP);
  const third = new Bench(second.home.disk.synced, EPOCH + 100_000);
  third.run(50, CALM);
  assert.deepEqual(third.request.reports, []);
  third.reply();
  const [{ crossing, earlyEnd, powerLost, duration, notBefore, notAfter }] = third.request.reports;
  assert.deepEqual([crossing, earlyEnd, powerLost, duration], [undefined, true, true, 2050]);
  assert.deepEqual(notBefore, { era: 1, time: EPOCH + 249 + 2150 - 2 });
  assert.deepEqual(notAfter, { era: 1, time: EPOCH + 100_002 - 2050 });
});

test('rule 16: a report that a new era leaves unsaved goes again at once, with both dates', () => {
  const bench = armed();
  const crossedAt = bench.dip();
  assert.equal(bench.request.canDateAgain, true);
  bench.bootTime += 60_000;
  bench.reply({ era: 2 });
  const [{ crossing, others }] = bench.request.reports;
  assert.equal(bench.asking, true);
  assert.deepEqual([crossing.era, crossing.time], [2, EPOCH + 60_000 + crossedAt]);
  assert.deepEqual(others.map(({ era, time }) => [era, time]), [[1, EPOCH + crossedAt]]);
});

test('rule 17: calm is told after 5 s', () => {
  const bench = armed();
  assert.equal(bench.request.calm, undefined);
  bench.run(18_000, CALM);
  assert.deepEqual(bench.request.calm, { seconds: 20, sincePlan: 20_000 });
});

test('rule 17: a rest is told from 49.82 Hz, until there is calm', () => {
  for (const [frequency, rest] of [[49_819, undefined], [49_820, { seconds: 20, sincePlan: 20_000 }], [CALM, undefined]]) {
    const bench = armed();
    bench.run(18_000, frequency);
    assert.deepEqual(bench.request.rest, rest);
  }
});

test('rule 17: readings 200 ms apart take 300 ms off both times', () => {
  const bench = armed();
  for (let i = 0; i < 90; i++) {
    bench.run(150);
    bench.run(50, CALM);
  }
  assert.deepEqual(bench.request.calm, { seconds: 19, sincePlan: 19_700 });
});

test('rule 16: a full store merges its smallest reports, and keeps their count, time and energy', () => {
  const bench = armed({ lease: 3_600_000 });
  const filed = [];
  for (let dips = 1; dips <= 203; dips++) {
    const isSmall = [2, 60, 70, 80, 90].includes(dips);
    filed.push(bench.dip(isSmall ? 200 : 2000));
  }
  const { unsaved } = JSON.parse(bench.home.disk.synced).reports;
  const [result, ...others] = unsaved.filter((report) => report.merged);
  const small = unsaved[1];
  assert.deepEqual([unsaved.length, others, small.number], [200, [], 2]);
  assert.deepEqual([result.number, result.merged, result.duration], [60, 4, 4 * small.duration]);
  assert.ok(result.energy >= 4 * small.energy && result.notBefore.time <= EPOCH + filed[59]);
});

test('reports stay in rising order when a theft is heard of while a request is open', () => {
  const bench = armed({ curve: { w: 0 } });
  bench.dip();
  bench.reply({ saved: 1 });
  bench.dip();
  bench.link.onDirectory({ lastTheft: 7 }); // the first directory of a new credential, so the request stays open
  bench.reply({ saved: 2 });
  bench.reply({ saved: 1 });
  bench.link.onDirectory({ lastTheft: 8 });
  bench.link.onTheft();
  bench.reply();
  assert.deepEqual(bench.request.reports.map((report) => report.number), [1, 2]);
});

test('a report beyond the quota waits for next, and a theft makes saved ones unsaved', () => {
  const bench = armed({ curve: { w: 0 } });
  bench.dip();
  const refused = bench.request;
  bench.reply({ next: 5000 });
  bench.run(4950, CALM);
  assert.equal(bench.request, refused);
  bench.run(50, CALM);
  bench.reply({ saved: 1 });
  assert.deepEqual(JSON.parse(bench.home.disk.synced).reports.unsaved, []);
  assert.deepEqual(JSON.parse(bench.home.disk.synced).reports.receipts.map((report) => report.number), [1]);
  bench.link.onDirectory({ lastTheft: 7 });
  bench.link.onTheft();
  assert.deepEqual([bench.request.reports, bench.request.nonce], [[], refused.reports[0].nonce]);
  bench.reply();
  assert.deepEqual(bench.request.reports, refused.reports);
});

test('rule 6: the last horizon is kept on disk, and sent back', () => {
  const bench = armed({ curve: { w: 0 } });
  bench.dip();
  bench.reply({ saved: 1, horizon: 600_000 });
  bench.dip();
  bench.reply({ saved: 2 });
  assert.deepEqual([bench.request.horizon, JSON.parse(bench.home.disk.synced).horizon], [600_000, 600_000]);
});

test('rule 6: no horizon is kept beyond the envelope', () => {
  const bench = armed({ curve: { w: 0 } });
  bench.home.credential.envelope.lease_s = 300;
  bench.dip();
  bench.reply({ saved: 1, horizon: 3_600_000 });
  bench.dip();
  assert.equal(bench.request.horizon, 300_000);
});

test('a new epoch mark makes saved reports unsaved, once', () => {
  const bench = armed({ curve: { w: 0 } });
  bench.dip();
  bench.reply({ saved: 1 });
  bench.dip();
  bench.reply({ saved: 2, epochMark: 9 });
  assert.deepEqual(bench.request.reports.map((report) => report.number), [1, 2]);
  bench.reply({ saved: 2, epochMark: 9 });
  assert.deepEqual(JSON.parse(bench.home.disk.synced).reports.unsaved, []);
});

test('after a theft, a report drops a date that the true time rules out', () => {
  const bench = new Bench(undefined, EPOCH + 3_600_000);
  bench.run(50, CALM);
  bench.reply();
  bench.run(2000, CALM);
  const crossedAt = bench.dip();
  bench.reply({ saved: 1 });
  bench.bootTime = EPOCH;
  bench.link.onDirectory({ lastTheft: 7 });
  bench.link.onTheft();
  bench.reply({ era: 2 });
  const [{ crossing, others }] = bench.request.reports;
  assert.deepEqual([crossing.time, others], [EPOCH + crossedAt, undefined]);
});

test('rule 12: a loss of power costs under 2% of an activation', () => {
  const bench = new Bench();
  bench.run(2000, CALM);
  bench.run(3000, DIP);
  for (let age = 3000; age < 20_000; age += 50) {
    const { duration } = JSON.parse(bench.home.disk.synced).reports.checkpoint;
    assert.ok(duration >= 0.98 * (age - 150), `after ${age} ms the disk has ${duration} ms`);
    bench.run(50, DIP);
  }
});

test('rule 12: homes that lose power early in a dip report what they gave, on the whole', () => {
  const bench = armed();
  while (bench.watts === 0) bench.run(50, DIP);
  const since = bench.home.time + 25; // batteries that obey at any time up to the next reading all read alike
  bench.run(450, DIP);
  for (let i = 0; i < 50; i++) {
    bench.run(50, DIP);
    const { energy } = JSON.parse(bench.home.disk.synced).reports.checkpoint;
    const given = STEP.w * (bench.home.time + 25 - since); // the mean cut is half way to the next reading
    assert.ok(Math.abs(energy / given - 1) <= 0.02, `the disk has ${energy} mJ of ${given}`);
  }
});

test('rule 12: a checkpoint never counts ahead past the rating', () => {
  const bench = armed({ curve: { w: 5000, level: 0 } });
  bench.home.disk.beforeSync = () => { bench.home.time += 30; };
  bench.run(2000, DIP);
  const { energy, duration } = JSON.parse(bench.home.disk.synced).reports.checkpoint;
  assert.equal(energy, 5000 * duration);
});

test('a crossing after a rest is under the plan that is valid then, for a whole sustain time', () => {
  for (const [form, rest] of [[{ line: true }, 49_830], [{ level: 10 }, 49_750]]) {
    const bench = armed({ curve: { w: 2000, ...form } });
    bench.run(2000, DIP);
    bench.run(4000, rest);
    bench.run(1000, DIP);
    assert.equal(bench.watts, 2000);
    bench.run(16_000, rest);
    for (let version = 2; version < 40; version++) {
      bench.run(30_000, rest);
      assert.deepEqual([bench.request.frozen, bench.request.unanswered, bench.request.holding.w], [true, true, 0]);
      bench.reply(grant(version, { curve: { w: 2500, ...form } }));
    }
    bench.run(1000, DIP);
    assert.equal(bench.watts, 2500);
  }
});
