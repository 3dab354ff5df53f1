const assert = require('node:assert/strict');
const { spawnSync } = require('node:child_process');
const fs = require('node:fs');
const os = require('node:os');
const path = require('node:path');
const { test } = require('node:test');

test('it refuses the credential of a fleet whose events it would not see', (t) => {
  const folder = fs.mkdtempSync(path.join(os.tmpdir(), 'device-'));
  t.after(() => fs.rmSync(folder, { recursive: true }));
  fs.writeFileSync(path.join(folder, 'key'), '0'.repeat(64));
  for (const envelope of [{ side: 'high', trigger_mhz: 49_900 }, { trigger_mhz: 59_800 }]) {
    fs.writeFileSync(path.join(folder, 'credential'), JSON.stringify({ envelope }));
    const { status, stderr } = spawnSync(process.execPath, [path.join(__dirname, 'device.js'), 'credential', 'key', 'state'], { cwd: folder, encoding: 'utf8' });
    assert.match(stderr, /only falls in frequency on a 50 Hz grid/);
    assert.equal(status, 2);
    assert.ok(!fs.existsSync(path.join(folder, 'state')));
  }
});
