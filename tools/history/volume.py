"""A node's own file system, which loses what was not synced when its power is cut."""

import fcntl
import os
import pathlib
import shutil
import struct
import subprocess

SIZE = "2G"
# Only a sync makes anything safe in time.
OPTIONS = "loop,data=writeback,noauto_da_alloc,commit=600,noinit_itable"
SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)  # EXT4_IOC_SHUTDOWN.


def run(*command):
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class Volume:
    """An ext4 image, which is mounted over a folder and begins with that folder's files."""

    def __init__(self, folder):
        self.folder = pathlib.Path(folder)
        self.image = self.folder.with_suffix(".ext4")
        run("mkfs.ext4", "-q", "-E", "lazy_journal_init", "-d", self.folder, self.image, SIZE)
        shutil.rmtree(self.folder)
        self.folder.mkdir()
        run("mount", "-o", OPTIONS, self.image, self.folder)

    def lose_power(self):
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUT_DOWN, WITHOUT_FLUSHING)
        os.close(descriptor)

    def boot(self):
        """From a copy, since a node with mounts of its own may keep the dead file system open."""
        run("umount", "--lazy", self.folder)
        copy = self.image.with_suffix(".copy")
        run("cp", "--sparse=always", self.image, copy)
        copy.replace(self.image)
        run("mount", "-o", OPTIONS, self.image, self.folder)
