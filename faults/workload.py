"""Concurrent clients that keep a cluster busy with sweeps, and read them from every host."""

import contextlib
import random
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial

from faults.change_checker import CONFLICT, GONE
from faults.expected_results import CONFIGURATION_NAMES, ENDLESS_NAME, SHARING_NAMES, TOP_UP_NAMES
from faults.history import FOREIGN_PREFIX, Call, History
from faults.liveness import LIVENESS_TIMEOUT_S, Deadline, wait_until
from faults.order_checker import ACTIVE_STATES, FINAL_STATES
from faults.session import Session, open_http_client
from qpunet.operations.client_file import ClientSettings

_WRITER_COUNT = 3
_READER_COUNT = 6
_SHARING_COUNT = 4
_REQUEST_TIMEOUT_S = 2.0
"""Shorter than most faults, so that requests also begin on a host that is already behind."""

_REQUEST_INTERVAL_S = 0.15
_CANCEL_PROBABILITY = 0.15
_ESTIMATE_PROBABILITY = 0.3
_PRIORITY_PROBABILITY = 0.3
_DELETION_PROBABILITY = 0.3
PRIORITY_STEPS = (5, -2, 5)  # The last one is a delayed duplicate.
ACCOUNT_STEPS = (
    ("add_user", 0),
    ("revoke_user", 0),
    ("add_user", 1),
    ("revoke_user", 0),  # A delayed duplicate.
    ("revoke_user", 1),
)
_REPLAY_COUNT = 4
"""Batches that each host replays at the end, for which it needs their circuits and plans."""


@dataclass
class _Sweep:
    key: str
    names: list[str]
    sweep_id: str
    submitted_at_s: float
    shot_count: int = 0
    is_finished: bool = False
    completed_index: int | None = None
    step_count: int = 0

    def get_step_count(self) -> int:
        """Return the most committed runs of estimates that any reply has shown."""
        return self.step_count


@dataclass
class Workload:
    """Each writer is a user who keeps one sweep unfinished. Every request goes to a random host.

    Attributes:
        settings: may be replaced while the clients run, when hosts join or leave.
        has_sharing: adds a writer of larger sweeps, whose configurations share a timeline.
        has_endless_sweeps: adds a writer whose sweeps preempt an endless one.
    """

    settings: ClientSettings
    history: History
    seed: int
    has_sharing: bool
    has_endless_sweeps: bool = False
    _sweeps: list[_Sweep] = field(default_factory=list)
    _is_stopping: threading.Event = field(default_factory=threading.Event)

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        """Run the clients in threads, inside a `with` block."""
        roles = [self._write_sweep] * _WRITER_COUNT + [self._read_any_sweep] * _READER_COUNT
        roles += [self._change_account] + [self._write_sharing_sweeps] * self.has_sharing
        roles += [self._write_endless_sweep] * self.has_endless_sweeps
        threads = [threading.Thread(target=self._run_client, args=a) for a in enumerate(roles)]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            self._is_stopping.set()
            for thread in threads:
                thread.join()

    def create_step_counter(self, later_sweep_count: int = 0) -> Callable[[], int]:
        """Return the progress of the sweeps so far, and of the next `later_sweep_count`."""
        sweep_count = len(self._list_finite_sweeps()) + later_sweep_count
        return lambda: sum(sweep.step_count for sweep in self._list_finite_sweeps()[:sweep_count])

    def wait_for_new_sweep(self) -> None:
        """Return once a sweep that was submitted after this call began has a committed batch.

        The writers first wait for their open sweeps, whose progress counts until one submits.
        """
        start_s, get_step_count = self.history.get_time(), self.create_step_counter()

        def list_new_sweeps() -> list[_Sweep]:
            return [sweep for sweep in self._sweeps if sweep.submitted_at_s > start_s]

        wait_until(
            lambda: any(sweep.shot_count for sweep in list_new_sweeps()),
            "no new sweep commits a batch",
            get_step_count=lambda: 0 if list_new_sweeps() else get_step_count(),
        )

    def wait_for_open_sweeps(self) -> None:
        """Return once every sweep that is acknowledged by now has ended. Each has its deadline."""
        deadlines = [
            (sweep, Deadline(f"{sweep.key} does not end", sweep.get_step_count))
            for sweep in self._list_finite_sweeps()
        ]
        while deadlines := [pair for pair in deadlines if not pair[0].is_finished]:
            for _, deadline in deadlines:
                deadline.require_unexpired()
            time.sleep(_REQUEST_INTERVAL_S)

    def read_final_state(self) -> None:
        """Wait for every acknowledged sweep to end, then read all of them from every host."""
        with open_http_client(self.settings, LIVENESS_TIMEOUT_S) as http:
            session = Session("final", http, self.history, sends_position=False)
            for sweep in self._sweeps:
                if ENDLESS_NAME in sweep.names and not sweep.is_finished:
                    self._cancel_sweep(session, sweep)
            for endpoint in self.settings.endpoints:
                self._read_host(session, endpoint)

    def _list_finite_sweeps(self) -> list[_Sweep]:
        return [sweep for sweep in self._sweeps if ENDLESS_NAME not in sweep.names]

    def _cancel_sweep(self, session: Session, sweep: _Sweep) -> None:
        arguments = (self.settings.endpoints[0], "cancel", sweep.key, sweep.sweep_id)
        wait_until(lambda: not session.call(*arguments).is_retryable, f"no reply to {arguments}")

    def _read_host(self, session: Session, endpoint: str) -> None:
        def read_until_finished(sweep: _Sweep) -> None:
            wait_until(
                lambda: self._read_sweep(session, endpoint, "results", sweep) and sweep.is_finished,
                f"{endpoint} does not show the end of {sweep.key}",
                get_step_count=sweep.get_step_count,
            )

        def replay_batch(sweep: _Sweep) -> None:
            arguments = (endpoint, "samples", sweep.key, sweep.sweep_id, sweep.completed_index)
            wait_until(
                lambda: not session.call(*arguments).is_retryable, f"no reply to {arguments}"
            )

        wait_until(lambda: session.call(endpoint, "list").is_successful, f"{endpoint} declines")
        for sweep in self._sweeps:
            read_until_finished(sweep)
        completed = [sweep for sweep in self._sweeps if sweep.completed_index is not None]
        for sweep in random.Random(endpoint).sample(completed, min(len(completed), _REPLAY_COUNT)):
            replay_batch(sweep)

    def _run_client(self, index: int, step: Callable[[Session, random.Random], None]) -> None:
        generator = random.Random(f"{self.seed} client {index}")
        with open_http_client(self.settings, _REQUEST_TIMEOUT_S) as http:
            session = Session(f"client-{index}", http, self.history, sends_position=index % 2 == 1)
            try:
                while self._wait_for_next_request():
                    step(session, generator)
            except Exception:
                self.history.add_note("violation", "malformed_reply", traceback.format_exc())

    def _wait_for_next_request(self) -> bool:
        return not self._is_stopping.wait(_REQUEST_INTERVAL_S)

    def _write_sweep(self, session: Session, generator: random.Random) -> None:
        key = self._create_key(session, generator)
        names = generator.choices(CONFIGURATION_NAMES, k=generator.randint(1, 2))
        self._follow_sweep(session, generator, key, names)

    def _write_sharing_sweeps(self, session: Session, generator: random.Random) -> None:
        """Run configurations that share a timeline, and then top up one of them beside others."""
        key = self._create_key(session, generator)
        for name in TOP_UP_NAMES:
            names = [*generator.sample(SHARING_NAMES, _SHARING_COUNT - 1), name]
            if not self._is_stopping.is_set():
                shuffled_names = generator.sample(names, len(names))
                self._follow_sweep(session, generator, f"{name}-{key}", shuffled_names)

    def _write_endless_sweep(self, session: Session, generator: random.Random) -> None:
        """Keep an endless sweep running until a later one with a higher priority has ended.

        Meanwhile, try to delete it and to change another user's sweep. Then replay it, cancel it
        and delete it.
        """
        if not self._add_own_account(session):
            return
        key = self._create_key(session, generator)
        sweep, router = _Sweep(key, [ENDLESS_NAME], "", self.history.get_time()), random.Random(key)
        send_request = partial(self._repeat_request, session, router)
        if not (call := send_request("submit", sweep, sweep.names)).is_successful:
            return
        sweep.sweep_id = call.reply
        foreign_sweeps = [other for other in self._sweeps if not other.is_finished]
        self._sweeps.append(sweep)
        send_request("prioritize", sweep, -2)
        while not (sweep.shot_count or sweep.is_finished) and self._wait_for_next_request():
            self._read_sweep(session, router.choice(self.settings.endpoints), "results", sweep)
        send_request("delete", sweep, 0)
        for other in foreign_sweeps:
            if not other.key.startswith(f"{session.name}-"):
                operation = FOREIGN_PREFIX + router.choice(("cancel", "prioritize", "delete"))
                send_request(operation, other, 1)
        self._write_sweep(session, generator)
        if sweep.shot_count:
            session.call(router.choice(self.settings.endpoints), "samples", key, sweep.sweep_id, 0)
        if send_request("cancel", sweep, None).is_successful:
            send_request("results", sweep, None)
            send_request("delete", sweep, 0)  # A delayed duplicate of the refused request.
            if router.random() < 0.5:
                send_request("delete", sweep, 1)

    def _repeat_request(
        self,
        session: Session,
        router: random.Random,
        operation: str,
        sweep: _Sweep,
        argument: object,
    ) -> Call:
        """Return the first call that is not retryable, or the last one if the clients stop."""
        while True:
            endpoint = router.choice(session.select_responsive(self.settings.endpoints))
            call = session.call(endpoint, operation, sweep.key, sweep.sweep_id, argument)
            if not (call.is_retryable and self._wait_for_next_request()):
                return call

    def _add_own_account(self, session: Session) -> bool:
        """Let `session` act as its own user, and return False if the clients stop first."""
        name = f"{session.name}-{self.seed}"
        if not session.user_name and self._write_account(
            session, "add_user", name, random.Random(name)
        ):
            session.user_name = name
        return bool(session.user_name)

    def _create_key(self, session: Session, generator: random.Random) -> str:
        variant = f"{self.seed}.{len(self._sweeps) // _WRITER_COUNT}"
        return f"{session.name}-{generator.getrandbits(32):08x}:{variant}"

    def _follow_sweep(
        self, session: Session, generator: random.Random, key: str, names: list[str]
    ) -> None:
        """Submit a sweep, perhaps change it, follow it to its end, perhaps delete it, and resubmit.

        The first attempt at a deletion comes early. Its duplicate follows the end of the sweep.
        """
        if not self._add_own_account(session):
            return
        is_cancelled = generator.random() < _CANCEL_PROBABILITY
        router = random.Random(key)

        def send_request(operation: str, sweep_id: str = "", argument: object = names) -> Call:
            endpoint = router.choice(session.select_responsive(self.settings.endpoints))
            return session.call(endpoint, operation, key, sweep_id, argument)

        def send_change(operation: str, argument: int) -> Call:
            return self._repeat_request(session, router, operation, sweep, argument)

        while not (call := send_request("submit")).is_successful:
            if not self._wait_for_next_request():
                return
        if not is_cancelled and router.random() < _ESTIMATE_PROBABILITY:
            self._is_stopping.wait(router.random())  # The sampling may end first.
            while (
                send_request("estimate", call.reply).is_retryable and self._wait_for_next_request()
            ):
                pass
        self._sweeps.append(sweep := _Sweep(key, names, call.reply, call.start_s))
        changes = random.Random(f"{key} changes")
        for priority in PRIORITY_STEPS if changes.random() < _PRIORITY_PROBABILITY else ():
            if not send_change("prioritize", priority).is_successful:
                break
        if is_deleted := changes.random() < _DELETION_PROBABILITY:
            send_change("delete", 0)
        while not sweep.is_finished and self._wait_for_next_request():
            endpoint = router.choice(session.select_responsive(self.settings.endpoints))
            self._read_sweep(session, endpoint, "results", sweep)
            if is_cancelled and sweep.shot_count:
                send_request("cancel", sweep.sweep_id)
        if is_deleted and send_change("delete", 0).status == CONFLICT:
            self._read_sweep(session, router.choice(self.settings.endpoints), "results", sweep)
            send_change("delete", 1)
        send_request("submit")

    def _write_account(
        self,
        session: Session,
        operation: str,
        name: str,
        router: random.Random,
        token_index: int = 0,
    ) -> bool:
        """Repeat `operation` until it succeeds, and return False if the clients stop first."""
        while not session.call(
            router.choice(self.settings.endpoints), operation, name, argument=token_index
        ).is_successful:
            if not self._wait_for_next_request():
                return False
        return True

    def _change_account(self, session: Session, generator: random.Random) -> None:
        """Give a user two tokens in turn, and try the latest on every host after each step."""
        name = f"user-{generator.getrandbits(32):08x}"
        router, latest_index = random.Random(name), 0
        for operation, token_index in ACCOUNT_STEPS:
            if not self._write_account(session, operation, name, router, token_index):
                return
            latest_index = max(latest_index, token_index)
            for endpoint in self.settings.endpoints:
                session.call(endpoint, "authenticate", name, argument=latest_index)
                self._wait_for_next_request()

    def _read_any_sweep(self, session: Session, generator: random.Random) -> None:
        endpoints: Sequence[str] = self.settings.endpoints
        if session.sends_position:
            endpoints = session.select_responsive(endpoints)
        endpoint = generator.choice(endpoints)
        unfinished = [sweep for sweep in self._sweeps if not sweep.is_finished]
        sweeps = unfinished if unfinished and generator.random() < 0.8 else self._sweeps
        operation = generator.choices(("results", "progress", "batches", "list"), (4, 2, 3, 1))[0]
        if operation == "list" or not sweeps:
            session.call(endpoint, "list")
            return
        sweep = generator.choice(sweeps)
        if operation == "batches":
            index = generator.randrange(len(sweep.names))
            session.call(endpoint, operation, sweep.key, sweep.sweep_id, index)
        else:
            self._read_sweep(session, endpoint, operation, sweep)

    def _read_sweep(self, session: Session, endpoint: str, operation: str, sweep: _Sweep) -> bool:
        """Update `sweep` from one host, and return whether the host answered."""
        call = session.call(endpoint, operation, sweep.key, sweep.sweep_id)
        if call.is_successful:
            counts = [row.get("counts", row) for row in call.reply]
            sweep.shot_count = sum(row.get("committed_shots", 0) for row in counts)
            step_count = sum(row["estimate"]["run_count"] for row in call.reply if row["estimate"])
            sweep.step_count = max(sweep.step_count, step_count)
            sweep.is_finished |= all(
                row["state"] in FINAL_STATES
                and (row["estimate"] or row)["state"] not in ACTIVE_STATES
                for row in call.reply
            )
            for index, row in enumerate(call.reply):
                if row["state"] == "completed":
                    sweep.completed_index = index
        if is_absent := call.status in (404, GONE):  # After a violation too, the writer continues.
            sweep.is_finished, sweep.completed_index = True, None
        return call.is_successful or is_absent
