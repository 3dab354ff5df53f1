// Gets the one open request answered: seals it, resends it, and fetches a traffic key when it needs one.
// "Step" numbers are those of docs/protocol.md, "The handshake".
const { randomBytes } = require('node:crypto');
const { Gateways } = require('./gateways');
const protocol = require('./protocol');
const { pairsFor } = require('./tags');

const { Kind } = protocol;
const LAST_ATTEMPT = 255;

class Link {
  // The owner sets these.
  onReply; // (reply, request, sentAt)
  /** @type {(sentAt: number) => void} */
  onLateReply = () => {}; // to a request that had been given up
  /** @type {(directory: object) => void} */
  onDirectory = () => {}; // just before it is synced
  onTheft; // () must ask again

  gateways;
  #now;
  #credential;
  #deviceKey;
  #disk;
  #transport;
  #log;

  #open; // the request that awaits a reply
  #newest; // the same, but kept after its reply
  #helloNonce = randomBytes(16);
  #asked = new Map(); // from a gateway's address to the nonce of our last hello to it
  #downloads = new Map(); // from a gateway's address to the start of a directory that it is sending in pieces
  #greeted = new Set(); // the addresses whose notices have drawn a hello since the last turn
  #nextGateway; // overrides the next turn, after a theft
  #seats; // the numbers of the nodes that hold our shard, once a reply has named them
  #strangers = 0; // counts the replies that have named a node which the directory lacks
  #seeking = false; // the hellos under way are for a newer directory alone

  constructor({ now, credential, deviceKey, disk, transport, log }) {
    this.#now = now;
    this.#credential = credential;
    this.#deviceKey = deviceKey;
    this.#disk = disk;
    this.#transport = transport;
    this.#log = log;

    // A new credential always takes over.
    const text = JSON.stringify(credential);
    if (disk.state.trust?.credential !== text) disk.state.trust = { credential: text };
    this.gateways = new Gateways(now, credential, this.#trust.directory);
  }

  // trust is { credential, directory, key }, on disk.
  get #trust() {
    return this.#disk.state.trust;
  }

  // ask gives up any open request for this one. The urgency is { plain, rearming }, as in rule 3.
  ask(request, urgency) {
    const tagging = this.#seats && (request.reports.length > 0 || request.part);
    const pairs = tagging && pairsFor(this.#deviceKey, this.#seats, this.#trust.directory.nodes);
    const body = protocol.signRequest(this.#credential.id, this.#deviceKey, request, pairs);
    this.#open = { request, urgency, body, attempt: 0, keys: new Set() };
    this.#newest = this.#open;
    this.#takeTurn();
  }

  tick() {
    if (this.#open && this.#now() >= this.#open.resendAt) this.#takeTurn();
  }

  #takeTurn() {
    const turn = this.gateways.next(this.#open.urgency);
    const gateway = this.#nextGateway ?? turn.gateway;
    this.#nextGateway = undefined;
    this.#open.resendAt = this.#now() + turn.wait;
    this.#greeted.clear();
    if (this.#trust.key) this.#sendAttempt(gateway);
    else this.#sayHello(gateway); // step 2
  }

  async #sendAttempt(gateway) {
    const open = this.#open;
    const { key } = this.#trust;
    const { attempt } = open;
    if (attempt === 0) {
      open.id = Buffer.concat([Buffer.of(gateway.number % 256), randomBytes(10)]);
      open.sentAt = this.#now();
    }
    open.attempt = Math.min(attempt + 1, LAST_ATTEMPT);
    open.keys.add(key);
    this.#post(gateway, await protocol.seal(this.#credential.id, key, open.id, attempt, open.body), open);
  }

  #sayHello(gateway) {
    this.#asked.set(gateway.udp, this.#helloNonce);
    const offset = this.#downloads.get(gateway.udp)?.length ?? 0;
    const serial = this.#trust.directory?.serial ?? 0;
    this.#post(gateway, protocol.encodeHello(this.#credential.id, this.#helloNonce, serial, offset));
  }

  // post takes the request that the message carries, if it is not a hello.
  #post(gateway, message, asked) {
    if (this.gateways.listed(gateway)) this.#transport.post(gateway, message, (answer) => this.#receive(gateway, answer, asked));
  }

  async #receive(gateway, answer, asked) {
    switch (answer[0]) {
      case Kind.REPLY: return this.#takeReply(gateway, answer, asked);
      case Kind.NOTICE: return this.#takeNotice(gateway, answer, asked);
      case Kind.PIECE: return this.#takePiece(gateway, answer);
      case Kind.WELCOME: return this.#takeWelcome(gateway, answer);
      case Kind.REVOCATION: return this.#takeRevocation(answer);
      default: return undefined;
    }
  }

  // revoked says that the authority has ended this key's service.
  get revoked() {
    return this.#disk.state.revokedKey !== undefined && this.#disk.state.revokedKey === this.#credential.public_key;
  }

  async #takeRevocation(revocation) { // step 7
    const key = await orNothing(() => protocol.openRevocation(this.#credential, revocation));
    if (!key) return;
    this.#disk.state.revokedKey = key;
    this.#disk.sync();
  }

  async #takeReply(gateway, sealed, open) {
    if (!open || open.answered || !this.#open) return;
    // The reply to any attempt will do, and a handshake may have changed the key between two of them.
    const reply = await orNothing(() => Promise.any([...open.keys].map((key) => protocol.openReply(key, open.id, sealed))));
    const { boot, sequence } = open.request;
    if (open.answered || reply?.boot !== boot || reply.sequence !== sequence) return;
    open.answered = true;
    if (open !== this.#open) { // rules 2 and 4
      this.onLateReply(open.sentAt);
      return;
    }

    this.#open = undefined;
    if (reply.restart === undefined) {
      this.gateways.answered(gateway, reply.resend);
      if (reply.renew || this.#lacksNodes(reply)) { // step 4
        this.#seeking = !reply.renew;
        this.#sayHello(gateway);
      } else if (reply.gateways) {
        this.gateways.useNumbers(reply.gateways);
      }
      this.#seats = reply.seats ?? this.#seats;
    } else {
      this.gateways.answered(gateway);
    }
    this.onReply(reply, open.request, open.sentAt);
  }

  // lacksNodes says whether to ask for a newer directory. There may be none, so it asks ever less often.
  #lacksNodes(reply) {
    const listed = (number) => number === 0 || this.#trust.directory?.nodes.some((node) => node.number === number);
    if ([...reply.gateways ?? [], ...reply.seats ?? []].every(listed)) return false;
    this.#strangers += 1;
    return Number.isInteger(Math.log2(this.#strangers));
  }

  #takeNotice(gateway, notice, asked) { // step 3
    const awaited = asked === this.#newest || this.#open !== undefined; // on a slow line it has been given up by now
    if (!awaited || !asked?.id.equals(notice.subarray(1)) || this.#greeted.has(gateway.udp)) return;
    this.#greeted.add(gateway.udp);
    this.#seeking = false;
    this.#sayHello(gateway);
  }

  async #takePiece(gateway, message) { // step 5
    const piece = await orNothing(() => protocol.decodePiece(message));
    if (!piece?.bytes.length || ![...this.#asked.values()].some((nonce) => nonce.equals(piece.nonce))) return;
    const before = this.#downloads.get(gateway.udp) ?? Buffer.alloc(0);
    const follows = piece.offset === 0 ? !before.subarray(0, piece.bytes.length).equals(piece.bytes) : piece.offset === before.length;
    if (!follows) return;

    const bytes = Buffer.concat([before.subarray(0, piece.offset), piece.bytes]);
    if (bytes.length < piece.size) {
      this.#downloads.set(gateway.udp, bytes);
      this.#sayHello(gateway);
      return;
    }
    this.#downloads.delete(gateway.udp);
    const directory = await orNothing(() => protocol.openDirectory(this.#credential.authority, bytes));
    if (directory) this.#takeDirectory(gateway, directory);
  }

  #takeDirectory(gateway, directory) {
    const old = this.#trust.directory;
    if (directory.serial <= (old?.serial ?? 0) || directory.serial < this.#credential.directory_serial) return;
    const stolen = old !== undefined && directory.lastTheft > old.serial;
    this.#trust.directory = directory;
    this.#downloads.clear();
    this.#strangers = 0;
    if (stolen) delete this.#trust.key;
    this.onDirectory(directory);
    this.#disk.sync();
    this.#log(`directory ${directory.serial} lists ${directory.nodes.length} nodes${stolen ? ', after a theft' : ''}`);

    this.gateways.useNodes(directory.nodes);
    const sameGateway = this.gateways.listed(gateway);
    if (stolen) {
      this.gateways.forgetResend();
      this.gateways.newRound();
      this.#nextGateway = sameGateway;
      this.onTheft();
    } else if (sameGateway && !(this.#seeking && this.#trust.key)) {
      this.#sayHello(sameGateway);
    }
  }

  async #takeWelcome(gateway, welcome) { // step 6
    const nonce = this.#helloNonce;
    const { directory } = this.#trust;
    const key = await orNothing(() => protocol.openWelcome(this.#credential.id, this.#deviceKey, directory, nonce, welcome));
    const overtaken = nonce !== this.#helloNonce || directory !== this.#trust.directory;
    if (!key || overtaken) return;

    this.#helloNonce = randomBytes(16); // step 1
    this.#trust.key = key;
    const sameGateway = this.gateways.listed(gateway);
    if (this.#open && sameGateway) this.#sendAttempt(sameGateway);
    this.#disk.sync();
    this.#log(`traffic key of epoch ${parseInt(key.epoch, 16)}, from ${gateway.udp}`);
  }
}

// orNothing returns what read does, or undefined if it throws: a bad message is a lost packet.
async function orNothing(read) {
  try {
    return await read();
  } catch {
    return undefined;
  }
}

module.exports = { Link };
