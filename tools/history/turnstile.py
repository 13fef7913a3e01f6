"""Lets one thread have the farm to itself."""

import contextlib
import threading


class Turnstile:
    def __init__(self):
        self.changed = threading.Condition()
        self.keeper, self.inside = None, 0

    @contextlib.contextmanager
    def passed(self):
        with self.changed:
            self.changed.wait_for(lambda: self.keeper in (None, threading.current_thread()))
            self.inside += 1
        try:
            yield
        finally:
            with self.changed:
                self.inside -= 1
                self.changed.notify_all()

    @contextlib.contextmanager
    def closed(self, meanwhile=lambda: None):
        """To every other thread. It is entered once those that had passed are out."""
        try:
            with self.changed:
                self.keeper = threading.current_thread()
                meanwhile()
                self.changed.wait_for(lambda: not self.inside)
            yield
        finally:
            with self.changed:
                self.keeper = None
                self.changed.notify_all()
