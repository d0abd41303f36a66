"""Keeps one of a run's cores for the checker's loop, and the others for all that it judges."""
import contextlib, os

ALL = sorted(os.sched_getaffinity(0))
subjects = list(ALL)


def set_one_aside() -> None:
    subjects[:] = ALL[1:] or ALL
    os.sched_setaffinity(0, ALL[:1])


def join_subjects(thread: int = 0) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.sched_setaffinity(thread, subjects)


def move_other_threads() -> None:
    """Those of the SDK begin on the core of the loop that starts them."""
    for thread in {*map(int, os.listdir("/proc/self/task"))} - {os.getpid()}:
        join_subjects(thread)


def taskset() -> list[str]:
    return ["taskset", "-c", ",".join(map(str, subjects))]
