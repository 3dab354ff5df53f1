// Carries messages to gateways and brings back their answers: docs/protocol.md, "Transport".
// It never resends, and every failure is just a lost packet.
const crypto = require('node:crypto');
const dgram = require('node:dgram');
const https = require('node:https');
const coap = require('coap-packet');

const ANSWER_TIMEOUT = 45_000;
const MAX_DATAGRAM_BYTES = 1232;
const DATAGRAMS_BEFORE_HTTPS = 3;

const ignore = () => {};

function encodePost(messageId, token, payload) {
  const options = [{ name: 'Uri-Path', value: Buffer.from('c') }];
  return coap.generate({ confirmable: true, code: 'POST', messageId, token, options, payload });
}

// decodeAck returns undefined for any datagram but an answer.
function decodeAck(datagram) {
  try {
    const packet = coap.parse(datagram);
    return packet.ack && packet.code === '2.04' ? packet : undefined;
  } catch {
    return undefined;
  }
}

class Transport {
  #sockets = {}; // by type: udp4 or udp6
  #waiting = new Map(); // from a token, in hex, to the function that takes its answer
  #messageId = crypto.randomInt(2 ** 16);
  #unanswered = 0; // datagrams since the last answer by UDP

  // post uses HTTPS as well for as long as UDP seems to be blocked.
  post(gateway, message, onAnswer) {
    if (this.#unanswered >= DATAGRAMS_BEFORE_HTTPS && gateway.https) postHTTPS(gateway.https, message, onAnswer);
    this.#postUDP(gateway.udp, message, onAnswer);
  }

  #postUDP(address, message, onAnswer) {
    const token = crypto.randomBytes(4);
    this.#waiting.set(token.toString('hex'), onAnswer);
    setTimeout(() => this.#waiting.delete(token.toString('hex')), ANSWER_TIMEOUT);
    this.#messageId = (this.#messageId + 1) % 2 ** 16;
    this.#unanswered++;

    const { hostname, port } = new URL(`coap://${address}`);
    const ipv6 = hostname.startsWith('[');
    const socket = this.#socket(ipv6 ? 'udp6' : 'udp4');
    socket.send(encodePost(this.#messageId, token, message), Number(port), ipv6 ? hostname.slice(1, -1) : hostname, ignore);
  }

  #socket(type) {
    this.#sockets[type] ??= dgram.createSocket(type, (datagram) => this.#receive(datagram)).on('error', ignore);
    return this.#sockets[type];
  }

  #receive(datagram) {
    const ack = decodeAck(datagram);
    const onAnswer = this.#waiting.get(ack?.token.toString('hex'));
    if (!onAnswer) return;
    this.#unanswered = 0;
    onAnswer(ack.payload);
  }
}

function postHTTPS(address, message, onAnswer) {
  // The messages authenticate both sides, so nothing rests on the certificate.
  const options = {
    method: 'POST',
    rejectUnauthorized: false,
    ALPNProtocols: ['prearm-home', 'http/1.1'],
    signal: AbortSignal.timeout(ANSWER_TIMEOUT),
  };
  const request = https.request(`https://${address}/c`, options, (response) => {
    let answer = Buffer.alloc(0);
    response.on('error', ignore);
    response.on('data', (chunk) => {
      answer = Buffer.concat([answer, chunk]);
      if (answer.length > MAX_DATAGRAM_BYTES) request.destroy();
    });
    response.on('end', () => response.statusCode === 200 && onAnswer(answer));
  });
  request.on('error', ignore).end(message);
}

module.exports = { Transport, decodeAck, encodePost, postHTTPS };
