// The frequency sensor: a stream with one reading a line, in hertz.
const readline = require('node:readline');

// watchSensor passes readings to read, in millihertz. Of lines that have queued, as when the program stood
// still, it passes only the newest: the others say what the frequency was at some unknown time.
function watchSensor(input, read) {
  let newest = null;
  const pass = () => {
    const hertz = Number(newest);
    newest = null;
    if (hertz >= 45 && hertz <= 55) read(Math.round(hertz * 1000));
  };
  return readline.createInterface({ input }).on('line', (line) => {
    if (line.trim() === '') return;
    if (newest === null) setImmediate(pass);
    newest = line;
  });
}

module.exports = { watchSensor };
