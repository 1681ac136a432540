"""A binary min-heap of int64 keys. `heap[0]` is the size and the keys start at `heap[1]`."""

from typing import Any

from qpunet.jit import inline_kernel


@inline_kernel
def push_key(heap: Any, key: int) -> None:
    index = heap[0] + 1
    heap[0] = index
    while index > 1 and heap[index >> 1] > key:
        heap[index] = heap[index >> 1]
        index >>= 1
    heap[index] = key


@inline_kernel
def pop_key(heap: Any) -> int:
    size = heap[0]
    smallest: int = heap[1]
    key = heap[size]
    heap[0] = size - 1
    index = 1
    while 2 * index < size:
        child = 2 * index
        child += heap[child + 1] < heap[child]
        if heap[child] >= key:
            break
        heap[index] = heap[child]
        index = child
    heap[index] = key
    return smallest
