"""The kernel that runs the instructions of a QPU program (`frame_format`) on one tile."""

import numpy as np

from qpunet.simulation.engine import frame_format as opcodes
from qpunet.simulation.engine.frame_format import BLOCK_WORDS, DENSITY_BITS, INSTRUCTION
from qpunet.simulation.engine.frame_noise import apply_events
from qpunet.simulation.engine.streams import TILE_WORDS, draw_line, load_generator, store_generator
from qpunet.simulation.kernels.intrinsics import Pointer, to_pointer
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.simulation.kernels.simd import count_trailing_zeros, load_line, prefetch, store
from qpunet.support.arrays import Row

ROW_BYTES = 8 * TILE_WORDS
_LINE_BYTES = 8 * BLOCK_WORDS
_ROW_LINES = TILE_WORDS // BLOCK_WORDS
_PREFETCH_ROWS = 2

RUN = np.dtype(
    [(name, "i8") for name in ("instructions", "flips", "port_row_counts", "record_count")]
    + [(name, "i8") for name in ("ports", "records", "cursors", "generators")]
)
"""The addresses of a run's arrays, and its `record_count`.

`ports` holds the address of each port, and `cursors` that of each noise block's next event.
`generators` holds the state of each of the program's streams."""


@inline_int64_kernel
def _get_row(address: int, row: int) -> Pointer:
    return to_pointer(address + row * ROW_BYTES, np.uint64)


@inline_int64_kernel
def _get_port_row(run: Row, tile: int, port: int, row: int) -> Pointer:
    """Return a row of a port, and prefetch a later one: a phase uses them in ascending order."""
    first_row = tile * to_pointer(run.port_row_counts, np.int64)[port]
    words = _get_row(to_pointer(run.ports, np.int64)[port], first_row + row)
    for line in range(_ROW_LINES):
        prefetch(words, _PREFETCH_ROWS * TILE_WORDS + line * BLOCK_WORDS)
    return words


@inline_int64_kernel
def _get_record_row(run: Row, tile: int, row: int) -> Pointer:
    """Like `_get_port_row`. The lines of the row are `record_count` lines apart."""
    words = _get_row(run.records + row * _LINE_BYTES, tile * run.record_count)
    for line in range(_ROW_LINES):
        prefetch(words, (line * run.record_count + 2 * _PREFETCH_ROWS) * BLOCK_WORDS)
    return words


@inline_int64_kernel
def _copy_row(target: Pointer, source: Pointer, target_stride: int) -> None:
    for line in range(_ROW_LINES):
        store(target, line * target_stride * BLOCK_WORDS, load_line(source, line * BLOCK_WORDS))


@inline_int64_kernel
def _xor_rows(target: Pointer, first: Pointer, second: Pointer, stride: int) -> None:
    """`stride` is the distance in lines between the lines of `target` and of `first`."""
    for line in range(_ROW_LINES):
        word = line * stride * BLOCK_WORDS
        store(target, word, load_line(first, word) ^ load_line(second, line * BLOCK_WORDS))


@inline_int64_kernel
def _draw_random_row(target: Pointer, generators: Pointer, stream: int) -> None:
    generator = load_generator(generators, stream)
    for word in range(0, TILE_WORDS, BLOCK_WORDS):
        bits, generator = draw_line(generator)
        store(target, word, bits)
    store_generator(generators, stream, generator)


@inline_int64_kernel
def _xor_subset(target: Pointer, source: Pointer, superset: Pointer, generators: Pointer) -> None:
    generator = load_generator(generators, 0)
    for word in range(0, TILE_WORDS, BLOCK_WORDS):
        bits, generator = draw_line(generator)
        store(target, word, load_line(source, word) ^ load_line(superset, word) & bits)
    store_generator(generators, 0, generator)


@inline_int64_kernel
def _draw_bernoulli_row(target: Pointer, generators: Pointer, density: int) -> None:
    """Combine one random row for each binary digit of `density`, from the lowest set one.

    OR maps a probability p to (1 + p) / 2, and AND to p / 2.
    """
    _draw_random_row(target, generators, 0)
    generator = load_generator(generators, 0)
    for digit in range(count_trailing_zeros(density) + 1, DENSITY_BITS):
        if density >> digit & 1:
            for word in range(0, TILE_WORDS, BLOCK_WORDS):
                bits, generator = draw_line(generator)
                store(target, word, load_line(target, word) | bits)
        else:
            for word in range(0, TILE_WORDS, BLOCK_WORDS):
                bits, generator = draw_line(generator)
                store(target, word, load_line(target, word) & bits)
    store_generator(generators, 0, generator)


@int64_kernel
def execute_instructions(run: Row, start: int, stop: int, tile: int, rows: int) -> None:
    """Run the instructions from `start` to `stop`. `rows` is the address of the workspace."""
    instructions = to_pointer(run.instructions, INSTRUCTION)
    generators = to_pointer(run.generators, np.uint64)
    for index in range(start, stop):
        instruction = instructions[index]
        opcode, argument = instruction.opcode, instruction.argument
        target, source = _get_row(rows, instruction.target), _get_row(rows, instruction.source)
        if opcode == opcodes.XOR:
            _xor_rows(target, source, _get_row(rows, argument), 1)
        elif opcode == opcodes.NOISE:
            cursors, flips = to_pointer(run.cursors, np.int64), run.flips + 4 * instruction.source
            cursors[argument] = apply_events(
                cursors[argument], instruction.count, flips, instruction.target, rows
            )
        elif opcode == opcodes.COPY:
            _copy_row(target, source, 1)
        elif opcode == opcodes.ZERO:
            store(target, 0, 0)
        elif opcode == opcodes.RANDOM:
            _draw_random_row(target, generators, argument)
        elif opcode == opcodes.XOR_SUBSET:
            _xor_subset(target, source, _get_row(rows, argument), generators)
        elif opcode == opcodes.BERNOULLI:
            _draw_bernoulli_row(target, generators, instruction.count)
        elif opcode == opcodes.RECEIVE:
            _copy_row(target, _get_port_row(run, tile, argument, instruction.source), 1)
        elif opcode == opcodes.SEND:
            _copy_row(_get_port_row(run, tile, argument, instruction.target), source, 1)
        elif opcode == opcodes.RECORD:
            _copy_row(_get_record_row(run, tile, instruction.target), source, run.record_count)
        elif opcode == opcodes.CORRECT_SEND:
            target = _get_port_row(run, tile, argument, instruction.target)
            _xor_rows(target, target, source, 1)
        else:
            target = _get_record_row(run, tile, instruction.target)
            _xor_rows(target, target, source, run.record_count)
