import itertools
import random

from qpunet.compute.nodes.admission import POLL_INTERVAL_S, AdmissionQueue
from qpunet.compute.nodes.messages import TaskHeader
from qpunet.compute.nodes.task import Task


class IdleTask(Task):
    def __init__(self, start_ns, run_bytes=1 << 30):
        super().__init__(TaskHeader(0, "", "", "", 0, 0, 0, start_ns), None)
        self.run_bytes = run_bytes

    def is_runnable(self):
        return True

    def run_step(self):
        pass


def create_queue(tasks, overload=1.0):
    queue = AdmissionQueue(lambda: overload)
    for task in tasks:
        queue.add(task)
    return queue


def test_two_tasks_run_at_once_and_the_oldest_go_first():
    tasks = [IdleTask(start_ns) for start_ns in range(4)]
    queue = create_queue(reversed(tasks))
    assert queue.admit_tasks(0.0) == tasks[:2]
    assert queue.admit_tasks(0.1) == []
    queue.discard(tasks[1])
    assert queue.admit_tasks(0.2) == [tasks[2]]
    assert [task in queue for task in tasks] == [False, False, False, True]


def test_smaller_tasks_run_together_within_a_total_size():
    tasks = [IdleTask(start_ns, 10 << 20) for start_ns in range(8)]
    queue = create_queue(tasks)
    assert queue.admit_tasks(0.0) == tasks[:6]
    queue.discard(tasks[3])
    assert queue.admit_tasks(0.1) == [tasks[6]]


def test_stalled_tasks_lose_their_slots():
    tasks = [IdleTask(start_ns) for start_ns in range(3)]
    queue = create_queue(tasks)
    queue.admit_tasks(10.0)
    assert queue.admit_tasks(10.9) == []
    assert queue.admit_tasks(11.0) == [tasks[2]]
    assert not queue


def test_idle_cores_admit_one_more_task_per_interval():
    tasks = [IdleTask(start_ns) for start_ns in range(5)]
    queue = create_queue(tasks, overload=0.5)
    assert queue.admit_tasks(0.0) == tasks[:3]
    assert queue.admit_tasks(POLL_INTERVAL_S / 2) == []
    assert queue.admit_tasks(POLL_INTERVAL_S) == [tasks[3]]


def test_nodes_that_see_batches_in_different_orders_need_no_timeout():
    """A batch finishes only once all three nodes have admitted it. The clock stands still."""
    generator = random.Random(0)
    for _ in range(200):
        queues = [create_queue([]) for _ in range(3)]
        tasks = [IdleTask(start_ns) for start_ns in range(6)]
        arrivals = list(itertools.product(queues, tasks))
        generator.shuffle(arrivals)
        for queue, task in arrivals:
            queue.add(task)
            queue.admit_tasks(0.0)
        while tasks:
            running = [task for task in tasks if not any(task in queue for queue in queues)]
            assert running
            tasks.remove(finished := generator.choice(running))
            for queue in queues:
                queue.discard(finished)
                queue.admit_tasks(0.0)
