"""The record: one JSON object a line, in FOLDER/history.jsonl. README.md lists their fields."""

import json
import pathlib
import threading
import time

FILE_NAME = "history.jsonl"
BAD_INPUT, REFUSED = 2, 75


class RecordWriter:
    """Any thread may add events. Times are Unix seconds, from a clock that never steps."""

    def __init__(self, folder):
        self.folder = pathlib.Path(folder).resolve()
        self.folder.mkdir(parents=True, exist_ok=True)
        self.file = open(self.folder / FILE_NAME, "x", buffering=1)
        self.lock = threading.Lock()
        self.epoch = time.time() - time.monotonic()

    def now(self):
        return self.epoch + time.monotonic()

    def add(self, kind, **fields):
        now = self.now()
        event = {"kind": kind, "start": now, "end": now} | fields
        with self.lock:
            self.file.write(json.dumps(event) + "\n")
        return event


def read_record(folder):
    """Each event gains the number of its `line`."""
    with open(pathlib.Path(folder) / FILE_NAME) as file:
        return [json.loads(text) | {"line": line} for line, text in enumerate(file, 1)]
