// A charger with a car plugged in, on ocpp-rpc. Strict mode checks every
// message, in both directions, against the OCPP 1.6 schemas.
// Lines on stdin, "name value", change the world. Lines on stdout give every
// change of the power drawn, and every message that broke a schema.
const readline = require('node:readline');
const { RPCClient } = require('ocpp-rpc');

const [endpoint, identity, password] = process.argv.slice(2);
const WATTS_PER_AMP = 3 * 230;
const world = { car: 7000, lag: 0.05, skew: 0 };
const client = new RPCClient({
  endpoint, identity, password, protocols: ['ocpp1.6'], strictMode: true,
  backoff: { initialDelay: 100, maxDelay: 500 },
});
const clock = () => Date.now() + world.skew * 1000;
let transactionId, profile, changing, draw = 0, wattHours = 12000;

// allowed returns the most watts that the profile lets the car draw now.
function allowed() {
  if (!profile) return Infinity;
  const { startSchedule, duration = Infinity, chargingSchedulePeriod: [{ limit }] } = profile.chargingSchedule;
  const start = Date.parse(startSchedule);
  return clock() >= start && clock() < start + duration * 1000 ? Math.round(limit * WATTS_PER_AMP) : Infinity;
}

setInterval(() => {
  const wanted = transactionId ? Math.min(world.car, allowed()) : 0;
  changing = wanted === draw ? undefined : changing ?? Date.now();
  if (Date.now() - changing >= world.lag * 1000) console.log('draw', draw = wanted);
  wattHours += draw / 360000;
}, 10);

function sendMeterValues() {
  const phases = ['L1', 'L2', 'L3'].map((phase) => (
    { measurand: 'Power.Active.Import', phase, unit: 'kW', value: (draw / 3000).toFixed(4) }));
  const currents = phases.map(({ phase }) => (
    { measurand: 'Current.Import', phase, unit: 'A', value: (draw / WATTS_PER_AMP).toFixed(2) }));
  const sampledValue = [...phases, ...currents, { value: wattHours.toFixed(0) }];
  const meterValue = [{ timestamp: new Date(clock()).toISOString(), sampledValue }];
  client.call('MeterValues', { connectorId: 1, transactionId, meterValue }).catch(() => {});
}

client.handle('ChangeConfiguration', () => ({ status: 'Accepted' }));
client.handle('TriggerMessage', () => {
  setImmediate(sendMeterValues);
  return { status: 'Accepted' };
});
client.handle('SetChargingProfile', ({ params: { csChargingProfiles } }) => {
  if (!transactionId || csChargingProfiles.transactionId !== transactionId) return { status: 'Rejected' };
  profile = csChargingProfiles;
  return { status: 'Accepted' };
});
client.handle('ClearChargingProfile', ({ params }) => {
  if (profile?.chargingProfileId !== params.id) return { status: 'Unknown' };
  profile = undefined;
  return { status: 'Accepted' };
});
client.on('strictValidationFailure', ({ method, error }) => console.log('invalid', method, error.message));
client.on('badMessage', ({ error }) => console.log('invalid frame', error.message));

async function main() {
  await client.connect();
  await client.call('BootNotification', { chargePointVendor: 'prearm', chargePointModel: 'emulator' });
  await client.call('Heartbeat', {});
  await client.call('Authorize', { idTag: 'owner' });
  const start = { connectorId: 1, idTag: 'owner', meterStart: 12000, timestamp: new Date().toISOString() };
  ({ transactionId } = await client.call('StartTransaction', start));
  await client.call('StatusNotification', { connectorId: 1, errorCode: 'NoError', status: 'Charging' });
}

readline.createInterface({ input: process.stdin })
  .on('line', (line) => {
    const [name, value] = line.split(' ');
    world[name] = Number(value);
  })
  .on('close', () => process.exit());
// An agent that is not up yet is dialled again, as a real charger would.
const dial = () => main().catch(() => setTimeout(dial, 100));
dial();
