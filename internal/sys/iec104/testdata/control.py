"""A control station on Scapy's IEC 104 layer. It prints what it is sent, a line for each frame."""

import socket
import sys

from scapy.contrib.scada import iec104 as iec
from scapy.packet import Packet

link = socket.create_connection(("127.0.0.1", int(sys.argv[1])), timeout=60).makefile("rwb")
sent = received = 0


def send(frame: Packet) -> None:
    link.write(bytes(frame))
    link.flush()


def ask(station: int, request: Packet) -> None:
    global sent
    send(iec.IEC104_I_Message_SingleIOA(tx_seq_num=sent, rx_seq_num=received, cot=6, common_asdu_address=station, io=request))
    sent += 1


def show() -> Packet:
    global received
    head = link.read(2)
    frame = iec.iec104_decode(head + link.read(head[1]))
    if isinstance(frame, iec.IEC104_S_Message):
        return show()
    if isinstance(frame, iec.IEC104_U_Message):
        print(*[name for name in ("startdt_con", "stopdt_con", "testfr_con") if getattr(frame, name)], flush=True)
        return frame
    assert frame.tx_seq_num == received
    received += 1
    if received % 8 == 0:
        send(iec.IEC104_S_Message(rx_seq_num=received))
    line = f"type {frame.type_id} cause {frame.cot} negative {frame.ack} station {frame.common_asdu_address}"
    last = frame.io[-1]
    if frame.type_id in (13, 36):
        line += f" count {len(frame.io)} last {last.information_object_address} = {last.scaled_value} invalid {last.iv}"
    if frame.type_id == 36:
        line += f" at {last.year}-{last.month}-{last.day_of_month} {last.hours}:{last.minutes} {last.sec_milli}"
    print(line, flush=True)
    return frame


send(iec.IEC104_U_Message(startdt_act=1))
show()
ask(7, iec.IEC104_IO_C_IC_NA_1_IOA(qoi=20))
while show().cot != 10:
    pass
show()  # the change that the test makes now
ask(7, iec.IEC104_IO_C_SC_NA_1_IOA(information_object_address=1, scs=1))
show()
ask(8, iec.IEC104_IO_C_IC_NA_1_IOA(qoi=20))
show()
send(iec.IEC104_U_Message(testfr_act=1))
show()
send(iec.IEC104_U_Message(stopdt_act=1))
send(iec.IEC104_S_Message(rx_seq_num=received))
show()
