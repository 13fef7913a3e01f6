"""All that a local farm has stored, as one archive: its workers' disks, its store, and every key of its etcd."""

import base64
import io
import json
import pathlib
import re
import shutil
import tarfile

from local_farm import wait_until
from test_etcd_members import ask, encode, option

EVERY_KEY = {"key": encode(b"\0"), "range_end": encode(b"\0")}
RECORDS = "etcd.json"
STORE = "store"
VERSION_BAR = b"/ferry/data/jobs/0000000000"  # Every farm has this record, which is no job.


def store_beside(folder):
    """Where the farm in that folder must have its store, if it has one. Records state the length of the path."""
    return pathlib.Path(str(folder.with_name(STORE)).ljust(200, "_"))


def stop_nodes(farm):
    """Kills all but etcd."""
    for process in farm.processes("coordinator") + farm.processes("worker"):
        farm.kill(process)


def ask_etcd(farm, verb, **request):
    return wait_until(lambda: ask(farm.processes("etcd")[0], verb, **request), "etcd")


def records_of(farm):
    pairs = ask_etcd(farm, "kv/range", **EVERY_KEY)["kvs"]
    return {base64.b64decode(pair["key"]): base64.b64decode(pair.get("value", "")) for pair in pairs}


def put_record(farm, key, value):
    ask_etcd(farm, "kv/put", key=encode(key), value=encode(value))


def addresses_of(farm):
    coordinators = farm.processes("coordinator")
    return [
        *(option(node, "--listen") for node in coordinators + farm.processes("worker")),
        *(option(node, "--http") for node in coordinators),
        *(f"127.0.0.1:{option(node, '--gateway-port')}" for node in coordinators),
        *([option(coordinators[0], "--store")] if "--store" in coordinators[0]["command"] else []),
    ]


def store(farm, archive):
    stop_nodes(farm)
    records = {key.decode(): encode(value) for key, value in records_of(farm).items()}
    text = json.dumps({"addresses": addresses_of(farm), "records": records}, indent=1).encode()
    entry = tarfile.TarInfo(RECORDS)
    entry.size = len(text)
    with tarfile.open(archive, "w:xz") as tar:
        tar.addfile(entry, io.BytesIO(text))
        for worker in farm.processes("worker"):
            tar.add(worker["data_dir"], worker["name"])
        if store_beside(farm.folder).exists():
            tar.add(store_beside(farm.folder), STORE)


def restore(farm, archive):
    """Into a farm with as many workers, whose nodes are left stopped. Only their ports differ."""
    stop_nodes(farm)
    for worker in farm.processes("worker"):
        shutil.rmtree(worker["data_dir"])
    shutil.unpack_archive(archive, farm.folder)
    if store_beside(farm.folder).exists():
        shutil.rmtree(store_beside(farm.folder))
        (farm.folder / STORE).rename(store_beside(farm.folder))
    stored = json.loads(pathlib.Path(farm.folder, RECORDS).read_text())
    moves = dict(zip(stored["addresses"], addresses_of(farm), strict=True))
    assert all(len(old) == len(new) for old, new in moves.items()), "records state their lengths"

    def moved(data):
        return re.sub("|".join(map(re.escape, moves)).encode(), lambda old: moves[old[0].decode()].encode(), data)

    ask_etcd(farm, "kv/deleterange", **EVERY_KEY)
    for key, value in stored["records"].items():
        put_record(farm, moved(key.encode()), moved(base64.b64decode(value)))
