"""Decides in which order pairs are requested, and what each operation waits for.

docs/physical-model.md defines a policy. The planner chooses its items as follows:

- The order comes from an event simulation at mean times, in which a ready request starts as soon as
  all of its slots are free. It runs twice, and the order in which qubits wait less is kept. One run
  breaks ties by the longest remaining time. The other breaks them by the remaining layers of gates,
  and defers a request that runs ahead of its QPUs, by at most four times their queue's time. If
  reconfigurations take time, each run has a variant in which a request that needs one lets others
  go first for that long. If requests of a QPU differ over fourfold in time, the slow ones leave a
  slot free in one more run. `analyzer_share` is the power of two, or a link's most parallel
  attempts, with the least wait.
- `notice` is the time of a remote gate with a short preparation, or 0 if no request can borrow.
  `link.borrow_depth` sets that depth.
- `preparation_limit` is an eighth of the fastest pair's time, or a two-qubit gate if that is
  longer. It is at most an eighth of the largest standard deviation of a pair's time, and so 0 if no
  time is random. Like a plan file's, it never exceeds the age that a fresh pair may reach.
- Timers start longer preparations, those of several qubits, and those with remote gates, so that
  they end at their use on average. Requests, and the final measurements of a preparation's helper
  qubits, are postponed only if qubits then wait less in total.
- An *ancilla* is a qubit between a reset and a measurement. A timer starts its first gate as late
  as no measurement and no request notices on average, if that is over a pair's time later. These
  timers slightly lengthen a shot, so they are kept only if the total wait falls by more than twice
  that fraction.
- A prefetch timer precedes its request's readiness by as long as that request waits without
  prefetching, plus 1.5 standard deviations. It is omitted if its pair could expire over 100 times
  on average. The planner prefetches if that improves its objective.
"""

from dataclasses import dataclass
from typing import Literal, NamedTuple


class Timer(NamedTuple):
    """`target` starts no sooner than `delay` picoseconds after the consumption of pair `anchor`.

    Attributes:
        target: the pair of a request, or an index among the input circuit's timed operations.
        anchor: -1 for the start of the shot.
    """

    is_request: bool
    target: int
    anchor: int
    delay: int


class PolicyVariant(NamedTuple):
    """Which of the alternatives that `schedule_circuit` compares. -1 selects the best one.

    Attributes:
        order: an index into `list_order_variants`.
        postponement: an index into `list_postponements`. A higher one selects its last.
        ancilla_timers: 1 if ancillas are postponed, else 0.
        share_exponent: `analyzer_share` is 2 to this power, or the highest that is useful.
    """

    order: int = -1
    postponement: int = -1
    ancilla_timers: int = -1
    share_exponent: int = -1


OPEN_VARIANT = PolicyVariant()


@dataclass(frozen=True)
class ScheduleOptions:
    """The choices from which `schedule_circuit` derives a plan's policy. Stored plans hold them.

    Pairs are numbered in the order of the routing's actions. Every sequence has the order of its
    list in the plan file, so that errors can name an entry.

    Attributes:
        prefetch_depth: how many requests of a QPU may start before they are ready. None sets no
            limit besides the communication qubits.
        order: "ready" for that of an event simulation, "circuit", or every pair once.
        borrow_depth: None for `link.borrow_depth`.
        preparation_limit: picoseconds, or None for the planner's.
        timers, prefetch_timers, analyzer_share: None for the planner's.
        variant: a stored plan has that of its policy, so that a rebuild compares no alternatives.
    """

    prefetch_depth: int | None = None
    order: Literal["ready", "circuit"] | tuple[int, ...] = "ready"
    borrow_depth: int | None = None
    preparation_limit: int | None = None
    timers: tuple[Timer, ...] | None = None
    prefetch_timers: tuple[Timer, ...] | None = None
    analyzer_share: int | None = None
    variant: PolicyVariant = OPEN_VARIANT


def list_prefetch_options(depth: int | Literal["auto"]) -> list[ScheduleOptions]:
    """Return the options among which the planner chooses at `plan.prefetch_depth` = `depth`."""
    return [ScheduleOptions(value) for value in ((0, None) if depth == "auto" else (depth,))]
