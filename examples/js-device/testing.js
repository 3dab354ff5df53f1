// What the tests share: the vectors, read from docs/protocol.md itself.
const fs = require('node:fs');

const ID = '0003a1b2c3d4e5f6';

const page = fs.readFileSync(`${__dirname}/../../docs/protocol.md`, 'utf8');
const lines = page.match(/```vectors\n([^`]*)\n```/)[1].replace(/\n +/g, '').split('\n');
const vectors = new Map(lines.map((line) => line.split(/ +/)));
const unused = new Set(vectors.keys());

function vector(name) {
  unused.delete(name);
  return vectors.get(name);
}

module.exports = { ID, hex: (text) => Buffer.from(text, 'hex'), unusedVectors: () => [...unused], vector };
