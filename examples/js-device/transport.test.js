const assert = require('node:assert/strict');
const { once } = require('node:events');
const net = require('node:net');
const { test } = require('node:test');

const { postHTTPS } = require('./transport');

test('the TLS hello says that it is from a home', async (t) => {
  const server = net.createServer().listen(0, '127.0.0.1');
  t.after(() => server.close());
  await once(server, 'listening');
  postHTTPS(`127.0.0.1:${server.address().port}`, Buffer.alloc(1), () => {});
  const [socket] = await once(server, 'connection');
  const [hello] = await once(socket, 'data');
  socket.destroy();
  assert.ok(hello.includes('prearm-home'));
});
