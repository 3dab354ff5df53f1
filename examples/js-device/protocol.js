// The messages of docs/protocol.md, to bytes and back. Nothing here has state.
// Whatever reads a message throws if it is malformed or forged.
const crypto = require('node:crypto');
const { Aes256Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } = require('@hpke/core');
const cose = require('cose-js');
const { encodeTags } = require('./tags');
const { Reader, curve, flags, int, join, option, uint } = require('./wire');
const xeddsa = require('./xeddsa');

// The first byte of each message.
const Kind = { HELLO: 0x01, NOTICE: 0x02, PIECE: 0x03, WELCOME: 0x04, REVOCATION: 0x05, REPLY: 0xd0 };

const FORMAT = 3;
const MAX_COUNTER = 2 ** 32 - 1;
const MAX_LAST_REPORT = 2 ** 52 - 1;
const MAX_HORIZON = 3_600_000;
const LAST_SLOT = 127;
const MAX_REQUEST_BYTES = 1100;
const REPORTS_PER_REQUEST = 8;
const MAX_DIRECTORY_BYTES = 16384;
const RESEND_BYTES = 160;
const HELLO_BYTES = 600;
const SIGNATURE_BYTES = 64;

const hex = (text) => Buffer.from(text, 'hex');
const padded = (bytes, size) => join(bytes, Buffer.alloc(Math.max(size - bytes.length, 0)));

// Bodies.

function encodeRequest(request) {
  const { nonce, calm, rest, part, horizon, telemetry } = request;
  const spell = (tag, s) => (s ? option(tag, uint(s.seconds), uint(Math.floor(s.sincePlan / 10)), s.trigger ? uint(s.trigger) : []) : []);
  return join(
    uint(FORMAT), uint(request.boot), uint(request.sequence),
    flags(request.ackOnly, request.frozen, request.unanswered, request.canDateAgain, request.ownRelease, request.shallow),
    uint(request.offer), uint(request.version), curve(request.curve), uint(request.left), curve(request.holding),
    uint(request.reports.length), request.reports.map(encodeReport),
    nonce ? option(1, hex(nonce)) : [],
    spell(4, calm),
    part ? option(6, encodeReport(part)) : [],
    horizon ? option(7, uint(horizon)) : [],
    spell(10, rest),
    telemetry ? option(16, uint(telemetry.widened), int(telemetry.draw), uint(telemetry.delivered)) : [],
    0,
  );
}

const roomToSign = (body) => body.length + 2 + SIGNATURE_BYTES <= MAX_REQUEST_BYTES;

// signRequest is encodeRequest, with the device's proof if there is a report or a part: tags for the given pairs, if they fit, and its signature.
function signRequest(id, deviceKey, request, pairs) {
  let body = encodeRequest(request);
  if (request.reports.length === 0 && !request.part) return body;
  const tagged = pairs && join(body.subarray(0, -1), option(126, encodeTags(hex(id), body, pairs)), 0);
  if (tagged && roomToSign(tagged)) body = tagged;
  const signature = xeddsa.sign(hex(deviceKey), join(Buffer.from('prearm reports'), hex(id), body));
  return join(body.subarray(0, -1), option(127, signature), 0);
}

// encodeReport takes each point of power as [ms since the crossing, watts].
function encodeReport(report) {
  const { crossing, others = [], gap, merged, skipped, power } = report;
  const uncertainty = (date) => uint(Math.ceil(date.uncertainty / 10));
  const other = (date) => [uint(date.era), int(date.time - crossing.time), uncertainty(date)];
  const bound = ({ era, time } = { era: 0, time: 0 }) => [uint(era), uint(time)];
  const point = ([at, watts], i) => [uint(i === 0 ? at : at - power[i - 1][0]), int(watts)];
  return [
    hex(report.nonce), uint(report.number), uint(crossing?.time ?? 0),
    flags(
      report.lateStart, report.earlyEnd, gap !== undefined, report.powerLost, merged !== undefined, skipped > 0, report.isPart, others.length > 0,
      false, false, false, report.widened, report.unwidened,
    ),
    crossing ? [uint(crossing.era), uncertainty(crossing)] : [bound(report.notBefore), bound(report.notAfter)],
    others.length > 0 ? [uint(others.length), others.map(other)] : [],
    gap === undefined ? [] : uint(gap),
    merged === undefined ? [] : uint(merged),
    skipped > 0 ? uint(skipped) : [],
    uint(report.depth), uint(report.version), curve(report.curve), int(report.baseline),
    uint(report.toFull), uint(report.duration), int(report.energy),
    uint(power.length), power.map(point),
  ];
}

const fits = (request) => request.reports.length <= REPORTS_PER_REQUEST && roomToSign(encodeRequest(request));

function decodeReply(body) {
  const read = new Reader(body);
  if (read.uint() !== FORMAT) throw new Error(`the reply is not of format ${FORMAT}`);
  const [boot, sequence, bits] = [read.uint(MAX_COUNTER), read.uint(MAX_COUNTER), read.flags()];
  const reply = {
    boot,
    sequence,
    confirm: (bits & 1) !== 0,
    recorded: read.uint(),
    saved: read.uint(),
    time: read.time(),
    era: read.uint(MAX_COUNTER),
    next: read.ms(),
    resend: read.ms(),
  };
  if (bits & 4) reply.partSaved = true;
  const version = read.uint();
  if (version !== 0) reply.grant = { version, curve: read.curve(), lease: read.ms(), sustain: read.ms() };
  if (reply.grant?.curve.w > 0) reply.grant.restore = read.uint(LAST_SLOT);

  const options = read.options();
  if (options.has(1)) reply.renew = true;
  if (options.has(2)) reply.gateways = Array.from({ length: 5 }, () => options.get(2).uint());
  if (options.has(8)) reply.restart = options.get(8).uint(MAX_COUNTER);
  if (options.has(9)) reply.lastReport = options.get(9).uint(MAX_LAST_REPORT);
  if (options.has(10)) reply.epochMark = options.get(10).uint(MAX_COUNTER);
  if (options.has(11)) reply.horizon = options.get(11).uint(MAX_HORIZON);
  if (options.has(12)) reply.seats = Array.from({ length: 5 }, () => options.get(12).uint());
  if (options.has(16)) reply.widening = options.get(16).rest().toString('hex');
  if (options.has(19)) reply.watch = options.get(19).millihertz();
  read.end();
  return reply;
}

// The seal. A traffic key is { epoch, secret }, both in hex.

async function seal(id, key, requestId, attempt, body) {
  const headers = { p: { alg: 'A256GCM' }, u: { kid: hex(id + key.epoch) } };
  const iv = join(requestId, attempt);
  const sealed = await cose.encrypt.create(headers, body, { key: hex(key.secret) }, { randomSource: () => iv });
  return attempt === 0 ? sealed : padded(sealed, RESEND_BYTES);
}

async function openReply(key, requestId, sealed) {
  return decodeReply(await cose.encrypt.read(sealed, hex(key.secret), { externalAAD: requestId }));
}

// The handshake.

const hpke = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new HkdfSha256(), aead: new Aes256Gcm() });

function encodeHello(id, nonce, serial, offset) {
  return padded(join(Kind.HELLO, hex(id), nonce, uint(serial), uint(offset)), HELLO_BYTES);
}

function decodePiece(message) {
  const read = new Reader(message.subarray(1));
  return { nonce: read.bytes(16), size: read.uint(MAX_DIRECTORY_BYTES), offset: read.uint(), bytes: read.rest() };
}

// verify checks the Ed25519 signature at the end of a message, which covers the prefix and the rest of the message.
function verify(publicKey, prefix, message) {
  const jwk = { kty: 'OKP', crv: 'Ed25519', x: hex(publicKey).toString('base64url') };
  const signed = join(prefix, message.subarray(0, -SIGNATURE_BYTES));
  const good = crypto.verify(null, signed, { format: 'jwk', key: jwk }, message.subarray(-SIGNATURE_BYTES));
  if (!good) throw new Error('the signature is bad');
}

function openRevocation({ authority, id, public_key: publicKey }, message) {
  verify(authority, [Buffer.from('prearm revoked'), hex(id), hex(publicKey)], message.subarray(1));
  return publicKey;
}

function openWidening(authority, warrant) {
  verify(authority, Buffer.from('prearm widening\0'), hex(warrant));
  const read = new Reader(hex(warrant).subarray(0, -SIGNATURE_BYTES));
  return { issued: read.time(), trigger: read.millihertz(), leastSustain: read.ms(), hold: read.ms(), timed: read.ms(), slowRestore: (read.flags() & 1) !== 0 };
}

function openDirectory(authority, bytes) {
  verify(authority, Buffer.from('prearm directory'), bytes);
  const read = new Reader(bytes.subarray(0, -SIGNATURE_BYTES));
  const directory = { serial: read.uint(), lastTheft: read.uint(), nodes: [] };
  for (let count = read.uint(); count > 0; count--) {
    directory.nodes.push({ number: read.uint(), publicKey: read.bytes(32).toString('hex'), udp: read.string(), https: read.string() });
    read.string(); // its name, which only the authority needs
  }
  read.uint(); // last_node, likewise
  read.end();
  return directory;
}

// openWelcome returns the traffic key. The nonce is that of our hello, and deviceKey is our private key.
async function openWelcome(id, deviceKey, directory, nonce, message) {
  const read = new Reader(message.subarray(1));
  if (!read.bytes(16).equals(nonce)) throw new Error('the welcome answers another hello');
  const number = read.uint();
  const enc = read.bytes(32);
  const ciphertext = read.bytes(50);
  read.bytes(SIGNATURE_BYTES);
  read.end();

  const node = directory?.nodes.find((listed) => listed.number === number);
  if (!node) throw new Error(`node ${number} is not in the directory`);
  verify(node.publicKey, [Buffer.from('prearm welcome'), hex(id), uint(directory.serial)], message);

  const recipientKey = await hpke.kem.deserializePrivateKey(hex(deviceKey));
  const info = join(Buffer.from('prearm key'), hex(id), nonce, uint(directory.serial));
  const plain = Buffer.from(await hpke.open({ recipientKey, enc, info }, ciphertext));
  return { epoch: plain.toString('hex', 0, 2), secret: plain.toString('hex', 2) };
}

module.exports = { Kind, REPORTS_PER_REQUEST, decodePiece, decodeReply, encodeHello, encodeRequest, fits, openDirectory, openReply, openRevocation, openWelcome, openWidening, seal, signRequest };
