const assert = require('node:assert');
const { PassThrough } = require('node:stream');
const { test } = require('node:test');
const { setImmediate: turn } = require('node:timers/promises');
const { watchSensor } = require('./sensor');

test('a dip that passed while the program stood still is not read as current', async () => {
  const input = new PassThrough();
  const readings = [];
  const lines = watchSensor(input, (reading) => readings.push(reading));
  for (const text of ['50.001\n', `${'49.6\n'.repeat(60)}${'50.0\n'.repeat(200)}50.002\n`, 'noise\n', '49.7\n']) {
    input.write(text);
    await turn();
    await turn();
  }
  lines.close();
  assert.deepStrictEqual(readings, [50001, 50002, 49700]);
});
