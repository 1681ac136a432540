"""Compares the nodes' transport with uvloop and ZeroMQ. See journal/node-transport.md.

Two processes bounce a frame over a Unix socket, and each must end up with it as a writable NumPy
array. The figure is CPU time per frame, for its sender and receiver together. Run with:

    uv run --with pyzmq python -m experiments.transports
"""

import asyncio
import multiprocessing
import os
import resource
import select
import socket
import struct
import tempfile
from collections.abc import Callable
from typing import cast

import numpy as np
import uvloop
import zmq

from qpunet.compute.nodes.connection import Connection, retain_payload
from qpunet.compute.nodes.messages import FRAME_HEADER

FRAME_COUNTS = {2048: 20_000, 65_536: 8000, 1 << 19: 1500}
_LABEL = (1, 0, 0, 0)
_SIZE = struct.Struct("<8xQ")


def bounce_with_epoll(stream: socket.socket, _: str, size: int, count: int, side: int) -> None:
    connection, buffer, payload = Connection(stream), memoryview(bytearray(1 << 16)), bytes(size)
    poller = select.epoll()
    poller.register(stream, select.EPOLLIN)
    received = []
    for index in range(side, count + side):
        if index % 2:
            connection.enqueue(1, _LABEL, memoryview(payload))
            while not connection.write():
                select.select([], [stream], [])
        else:
            while not received:
                poller.poll()
                connection.read(buffer, lambda *frame: received.append(retain_payload(frame[3])))
            received.clear()


class _Bouncer(asyncio.BufferedProtocol):
    """Receives each header and payload in place, which is asyncio's fastest way."""

    def __init__(self, size: int, count: int) -> None:
        self.frame = [FRAME_HEADER.pack(0, size, 1, *_LABEL), bytes(size)]
        self.remaining_count = count
        self.finished = asyncio.Event()
        self.header = memoryview(bytearray(FRAME_HEADER.size))
        self.unfilled, self.is_header = self.header, True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.finished.set()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self.unfilled

    def buffer_updated(self, nbytes: int) -> None:
        self.unfilled = self.unfilled[nbytes:]
        if len(self.unfilled):
            return
        if self.is_header:
            self.unfilled = np.empty(_SIZE.unpack_from(self.header)[0], np.uint8).data
        else:
            self.unfilled = self.header
            self.remaining_count -= 2
            self.transport.writelines(self.frame)
            if self.remaining_count <= 0:
                self.transport.close()
        self.is_header = not self.is_header


def bounce_with_uvloop(stream: socket.socket, _: str, size: int, count: int, side: int) -> None:
    async def run() -> None:
        loop, bouncer = asyncio.get_running_loop(), _Bouncer(size, count)
        transport, _ = await loop.create_unix_connection(lambda: bouncer, sock=stream)
        if side:
            transport.writelines(bouncer.frame)
        await bouncer.finished.wait()

    uvloop.run(run())


def bounce_with_zeromq(_: socket.socket, address: str, size: int, count: int, side: int) -> None:
    header, payload = FRAME_HEADER.pack(0, size, 1, *_LABEL), bytes(size)
    with zmq.Context() as context, context.socket(zmq.PAIR) as channel:
        (channel.connect if side else channel.bind)(address)
        for index in range(side, count + side):
            if index % 2:
                channel.send_multipart([header, payload], copy=False)
            else:
                np.frombuffer(channel.recv_multipart(copy=False)[1].buffer, np.uint8)


def measure_frame_us(bounce: Callable[..., None], size: int, count: int) -> float:
    start_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    with tempfile.TemporaryDirectory() as directory:
        processes = []
        streams = socket.socketpair()
        for side, stream in enumerate(streams):
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 21)
            arguments = (stream, f"ipc://{directory}/socket", size, count, side)
            processes.append(
                multiprocessing.get_context("fork").Process(None, bounce, None, arguments)
            )
            processes[-1].start()
        for process in processes:
            process.join()
        for stream in streams:
            stream.close()
    return 1e6 * (sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_s) / count


if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    for size, count in FRAME_COUNTS.items():
        bouncers = (bounce_with_epoll, bounce_with_uvloop, bounce_with_zeromq)
        runs = [[measure_frame_us(bounce, size, count) for bounce in bouncers] for _ in range(3)]
        for bounce, times_us in zip(bouncers, zip(*runs, strict=True), strict=True):
            print(
                f"{size:7} B  {bounce.__name__:20}", *(f"{value:6.1f}" for value in times_us), "us"
            )
