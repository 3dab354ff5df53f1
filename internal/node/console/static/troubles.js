// What needs attention now, from the two answers that every page follows.

// troubles returns the alarms, worst first. A region that is short is among them at once, though that is no alarm, unless one says why.
export function troubles({ alarms, capacity }) {
  const all = alarms.value ?? [];
  const [grave, notices] = [all.filter((alarm) => alarm.severity !== "notice"), all.filter((alarm) => alarm.severity === "notice")];
  const unexplained = ({ code, region }) => code === "contract_short" && region && !grave.some((alarm) => alarm.region === region);
  return [...grave, ...(capacity.old ? [] : capacity.value.warnings.filter(unexplained)), ...notices];
}
