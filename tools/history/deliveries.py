"""An artist who has the farm write sequences with `--write`, and looks at the files meanwhile."""

import contextlib
import dataclasses
import pathlib
import random
import shutil
import threading
from collections.abc import Callable, Iterator
from typing import Any

from deep_digests import DEEP_SUFFIX, digest_file
from studio import ENDED
from workload import DEEP_SEQUENCES, PAN_SAMPLES, SEQUENCES, WALK

Call = dict[str, Any]

SHOT_FILES = ("pan", "cached-pan", "empty", "blur")


def file_name(frame: int, is_deep: bool) -> str:
    return f"frame.{frame}{DEEP_SUFFIX if is_deep else '.exr'}"


class Outputs:
    """The farm's outputs, which the artist can read even while the farm cannot."""

    def __init__(self, folder: pathlib.Path) -> None:
        self.folder = folder
        self.lock = threading.Lock()

    @contextlib.contextmanager
    def away(self) -> Iterator[None]:
        usual = self.folder
        self.move(usual.with_name(usual.name + "-away"))
        yield
        self.move(usual)

    def move(self, place: pathlib.Path) -> None:
        with self.lock:
            self.folder = self.folder.rename(place)

    def read(self, folder: str) -> dict[str, Any]:
        """Returns the digest of each file, but for the farm's hidden drafts."""
        with self.lock:
            contents = {path.name: path.read_bytes() for path in (self.folder / folder).glob("[!.]*")}
        return {name: digest_file(name, content) for name, content in contents.items()}

    def damage(self, folder: str, name: str, dice: random.Random) -> None:
        """Deletes the file, cuts it short, or flips one of its bits."""
        with self.lock:
            path = self.folder / folder / name
            content = bytearray(path.read_bytes())
            place, luck = dice.randrange(len(content)), dice.random()
            content[place] ^= 1 << dice.randrange(8)
            if luck < 0.2:
                path.unlink()
            else:
                path.write_bytes(content[:place] if luck < 0.4 else content)


@dataclasses.dataclass
class Delivery:
    """A sequence, from its first submit on."""

    artist: str
    key: str
    folder: str
    shot_file: str
    number: int | None = None
    report: Call = dataclasses.field(default_factory=dict)

    def has_ended(self) -> bool:
        return self.report.get("state") in ENDED


class Deliverer:
    def __init__(self, studio: Any, outputs: Outputs) -> None:
        self.studio, self.outputs = studio, outputs
        self.deliveries: list[Delivery] = []

    def unended(self) -> list[Delivery]:
        return [delivery for delivery in self.deliveries if not delivery.has_ended()]

    def work(self, artist: str, dice: random.Random, over: threading.Event, manner: Callable[[], Call]) -> None:
        """Sends a few sequences to one folder. The next may repeat the last, or come before that has ended."""
        studio = self.studio
        deep_files = [*DEEP_SEQUENCES] if "comps" in studio.clients else []
        folder, shot_file = f"{studio.tag}-{next(studio.serial)}", dice.choice(deep_files or SHOT_FILES)
        for remaining in reversed(range(dice.choice((2, 3)))):
            delivery = Delivery(studio.name_on_farm(artist), f"sequence-{next(studio.serial)}", folder, shot_file)
            self.deliveries.append(delivery)
            while delivery.number is None and not over.is_set():
                self.submit(delivery, **manner())
                over.wait(0.2)
            is_patient = not remaining or dice.random() < 0.7
            while is_patient and self.unended() and not over.wait(dice.expovariate(2)):
                self.look(dice.choice(self.unended()))
            if over.is_set():
                return
            if remaining and is_patient and delivery.report["state"] == "done" and dice.random() < 0.6:
                frame = dice.randint(1, len(SEQUENCES[shot_file][1]))
                self.damage(folder, frame, shot_file in DEEP_SEQUENCES and dice.random() < 0.6, dice)
            shot_file = dice.choice((shot_file, dice.choice([*SHOT_FILES, *deep_files])))

    def submit(self, delivery: Delivery, **how: Any) -> None:
        """A stage is a copy, which is deleted once the sequence has been acknowledged."""
        materials, (scene, shots) = self.studio.materials, SEQUENCES[delivery.shot_file]
        stage = materials.folder / delivery.key / materials.source(WALK).name
        if scene == WALK and not stage.exists():
            stage.parent.mkdir()
            shutil.copy(materials.source(WALK), stage)
        arguments = [stage if scene == WALK else scene, "--shot", materials.shot_file(delivery.shot_file)]
        arguments += ["--spp", PAN_SAMPLES, "--resolution", materials.resolution(min(shots))]
        arguments += ["--frames", f"1-{len(shots)}", "--write", f"{delivery.folder}/frame.#.exr", "--detach"]
        arguments += ["--artist", delivery.artist, "--request-key", delivery.key]
        orders = [{"scene": scene, "shot": shot, "spp": PAN_SAMPLES} for shot in shots]
        facts = {"artist": delivery.artist, "sequence": delivery.key, "writes": delivery.folder, "orders": orders}
        delivery.number = self.studio.call("submit", arguments, facts | {"detach": True}, **how).get("job")
        if delivery.number:
            stage.unlink(missing_ok=True)

    def look(self, delivery: Delivery) -> None:
        """Asks about the sequence, and then reads its files."""
        studio = self.studio
        call = studio.call("status", [delivery.number, "--json"], {"about": delivery.key})
        delivery.report = call.get("report", delivery.report)
        start = studio.record.now()
        studio.record.add("files", start=start, folder=delivery.folder, files=self.outputs.read(delivery.folder))

    def damage(self, folder: str, frame: int, is_deep: bool, dice: random.Random) -> None:
        self.studio.record.add("damage", folder=folder, frame=frame, is_deep=is_deep)
        self.outputs.damage(folder, file_name(frame, is_deep), dice)

    def settle(self) -> int:
        """Asks once about each sequence that has not ended. Returns how many frames have been written in all."""
        for delivery in self.unended():
            if delivery.number is None:
                self.submit(delivery)
            if delivery.number is not None:
                self.look(delivery)
        return sum(delivery.report.get("written", 0) for delivery in self.deliveries)
