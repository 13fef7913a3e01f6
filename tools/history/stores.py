"""A farm's store, and the ways in which it can be made to fail for a while."""

import contextlib
import os
import pathlib
import random
import re
import shutil
import subprocess
import sys
import urllib.parse
from collections.abc import Iterator

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "tests/system"))
from mirror import Mirror, can_mirror
from s3_server import S3Server


def mount(*arguments: object) -> None:
    subprocess.run(["mount", *map(str, arguments)], check=True)


class FolderStore:
    """In namespaces of our own it is a small disk, which the farm reaches through a mirror."""

    secrets: tuple[str, ...] = ()

    def __init__(self, folder: pathlib.Path, is_isolated: bool) -> None:
        self.folder, self.location = folder, str(folder)
        folder.mkdir(parents=True)
        if is_isolated and can_mirror():
            mount("-t", "tmpfs", "-o", "size=2g", "store", folder)
            self.mirror = Mirror(folder)
            self.location = self.mirror.mount

    def close(self) -> None:
        """Its mounts end with the namespaces."""

    def listing(self) -> list[str]:
        return [f"{folder}/{name}" for folder, _, names in os.walk(self.folder) for name in names]

    @contextlib.contextmanager
    def down(self) -> Iterator[None]:
        """The farm sees an empty folder, as it would if the share were not mounted."""
        mount("-t", "tmpfs", "bare", self.location)
        yield
        subprocess.run(["umount", "--lazy", self.location], check=True)

    @contextlib.contextmanager
    def hung(self) -> Iterator[None]:
        with self.mirror.hung():
            yield

    @contextlib.contextmanager
    def linked(self, keys: list[str]) -> Iterator[list[pathlib.Path]]:
        """Gives the objects second names, which the farm does not know."""
        links = []
        for number, key in enumerate(keys):
            with contextlib.suppress(FileNotFoundError):
                os.link(key, link := self.folder / f"link-{number}")
                links.append(link)
        yield links
        for link in links:
            link.unlink()

    @contextlib.contextmanager
    def full(self) -> Iterator[None]:
        """What the farm deletes meanwhile frees no room."""
        ballast = self.folder / "ballast"

        def fill() -> None:
            with contextlib.suppress(OSError), open(ballast, "ab", buffering=0) as file:
                while file.write(bytes(1 << 20)):
                    continue

        mount("-o", f"remount,size={shutil.disk_usage(self.folder).used + (32 << 20)}", self.folder)
        fill()
        with self.linked(self.listing()):
            fill()
            yield
        ballast.unlink()
        mount("-o", "remount,size=2g", self.folder)

    @contextlib.contextmanager
    def garbled(self, dice: random.Random) -> Iterator[None]:
        """Some objects have a wrong bit. Those that the farm deletes or replaces meanwhile stay so."""

        def flip(path: pathlib.Path, place: int) -> None:
            with open(path, "r+b") as file:
                if old := os.pread(file.fileno(), 1, place):
                    os.pwrite(file.fileno(), bytes([old[0] ^ 4]), place)

        share = dice.choice((0.05, 0.5, 1))
        with self.linked([key for key in sorted(self.listing()) if dice.random() < share]) as links:
            flips = [(link, dice.randrange(max(1, link.stat().st_size))) for link in links]
            for link, place in flips:
                flip(link, place)
            yield
            for link, place in flips:
                flip(link, place)


class BucketStore:
    """On an S3 server of our own. The nodes find it, and its keys, in this process's environment."""

    def __init__(self, folder: pathlib.Path) -> None:
        self.server = S3Server(folder)
        self.location = self.server.location()
        self.secrets = (self.server.key_id, self.server.secret)
        os.environ.update(self.server.environment)
        self.server.start()

    def close(self) -> None:
        self.server.close()

    def listing(self) -> list[str]:
        keys, query = list[str](), "?list-type=2"
        while True:
            status, body = self.server.request("GET", query)
            if status != 200:
                raise RuntimeError(f"the bucket cannot be listed: {status} {body!r}")
            keys += re.findall("<Key>(.*?)</Key>", body.decode())
            if not (more := re.search("<NextContinuationToken>([^<]+)<", body.decode())):
                return keys
            query = f"?continuation-token={urllib.parse.quote(more[1], safe='')}&list-type=2"

    @contextlib.contextmanager
    def down(self) -> Iterator[None]:
        self.server.kill()
        yield
        self.server.start()

    @contextlib.contextmanager
    def hung(self) -> Iterator[None]:
        self.server.pause()
        yield
        self.server.resume()


Store = FolderStore | BucketStore


@contextlib.contextmanager
def open_store(kind: str | None, folder: pathlib.Path, is_isolated: bool) -> Iterator[Store | None]:
    if kind is None:
        yield None
        return
    store: Store = BucketStore(folder) if kind == "s3" else FolderStore(folder, is_isolated)
    with contextlib.closing(store):
        yield store


def blobs_lacking(store: Store, scenes: dict[str, pathlib.Path]) -> dict[str, int]:
    """For each of these baked scenes that is not all there, how many of its blobs have no object."""
    stored = {key.rpartition("/")[2].partition("-")[0] for key in store.listing() if "/blobs/" in key}
    counts = {name: sum(blob.name not in stored for blob in scenes[name].glob("blobs/*/*")) for name in scenes}
    return {name: count for name, count in counts.items() if count}
