# H5107: 1.6 s of lost packets end a battery's response, on Linux before 6.5

- **Status.** Open.
- **Found by** a tester of the clients and connectors.
- **Symptom.** Packets to an inverter were lost for 1.6 or 1.7 s. The battery then gave nothing for the rest of the dip. A relay and a charger went on.
- **Steps.** In a network namespace, set `net.ipv4.tcp_syn_linear_timeouts` to 0, which makes the kernel repeat a SYN as it did before 6.5. No older kernel was run.
  Four seconds into a battery's response, drop all packets to and from its Modbus port for 1.7 s. With the setting at 4, the response goes on, even after 2 s.
- **Promise.** The agent's notes: "a response survives a stall of 2.5 s, or about 2 s of lost requests".
- **Cause.** After a timeout of 0.4 s `line.use` hangs up, and dials again. The library gives that 5 s, under the line's lock. The kernel's SYNs go at 0, 1 and 3 s, and the third comes after `silenceTimeout`.
  The sensor and any hand-back on that line wait too.
- **Proposed fix.** Give a dial the 0.4 s of a request, and then dial afresh.
- **Test.** `modbus.TestAConnectionThatIsNotAnsweredIsSoonTriedAfresh` is expected to fail.
