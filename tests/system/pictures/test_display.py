"""--display, against packets recorded from tevclient, and a listener that reads them as tev does."""

import io
import socket
import struct
import threading

import numpy
from farm import FarmTest
from harness import read_exr
from local_farm import wait_until
from made_scenes import MadeSceneTest
from test_layers import LIGHTS, VIEW, still_life

CREATE_IMAGE, UPDATE_IMAGE_V3 = 4, 6
EVERY_AOV = ("--aovs", "albedo,normal,depth,light_groups,cryptomatte")
CROP = ("--resolution", "150x100", "--crop", "37,21,120,90")

# What tevclient 1.0.4 sends for create_image("é.exr", 150, 100, names), and for
# update_image("é.exr", pixels, names, 37, 21) up to its 3 x 2 pixels, whose channels it interleaves.
TEVCLIENT_NAMES = ("A", "B", "G", "R", "samples")
TEVCLIENT_CREATE = bytes.fromhex(
    "29000000 04 01 c3a92e65787200 96000000 64000000 05000000 4100 4200 4700 5200 73616d706c657300"
)
TEVCLIENT_UPDATE = bytes.fromhex(
    "f9000000 06 00 c3a92e65787200 05000000 4100 4200 4700 5200 73616d706c657300"
    "25000000 15000000 03000000 02000000"
    "0000000000000000 0100000000000000 0200000000000000 0300000000000000 0400000000000000"
    "0500000000000000 0500000000000000 0500000000000000 0500000000000000 0500000000000000"
)


class Packet(io.BytesIO):
    def numbers(self, layout):
        return struct.unpack("<" + layout, self.read(struct.calcsize("<" + layout)))

    def text(self):
        return b"".join(iter(lambda: self.numbers("c")[0], b"\0")).decode()

    def texts(self):
        return [self.text() for _ in range(self.numbers("i")[0])]


class Tev:
    """Has a port from the start, but refuses connections until it is told to listen."""

    def __init__(self, test):
        self.socket = test.enterContext(socket.socket())
        self.socket.bind(("127.0.0.1", 0))
        self.socket.settimeout(test.timeout)
        self.option = ("--display", f"localhost:{self.socket.getsockname()[1]}")
        self.images = {}  # By name, and then by channel.
        self.counts_seen = set()

    def watch(self):
        """Reads one connection to its end, on a thread."""
        self.socket.listen()
        self.thread = threading.Thread(target=self.read_all, daemon=True)
        self.thread.start()

    def read_all(self):
        with self.socket.accept()[0] as connection, connection.makefile("rb") as stream:
            while length := stream.read(4):
                self.obey(Packet(stream.read(struct.unpack("<I", length)[0] - 4)))

    def obey(self, packet):
        kind, _takes_focus = packet.numbers("B?")
        name = packet.text()
        if kind == CREATE_IMAGE:
            width, height = packet.numbers("2i")
            self.images[name] = {c: numpy.zeros((height, width), "<f4") for c in packet.texts()}
            return
        assert kind == UPDATE_IMAGE_V3
        channels = packet.texts()
        x, y, width, height = packet.numbers("4i")
        offsets, strides = (packet.numbers(f"{len(channels)}q") for _ in range(2))
        floats = numpy.frombuffer(packet.read(), "<f4")
        for channel, offset, stride in zip(channels, offsets, strides):
            values = floats[offset::stride][: width * height].reshape(height, width)
            self.images[name][channel][y : y + height, x : x + width] = values
            if channel == "samples":
                self.counts_seen = self.counts_seen | set(values.ravel().tolist())


class DisplayTest(MadeSceneTest):
    def setUp(self):
        super().setUp()
        self.tev = Tev(self)
        self.scene = (still_life().write(self.folder), "--shot", self.write_shot(**VIEW, lights=LIGHTS))

    def assert_shown(self, name, file):
        self.tev.thread.join()
        image, shown = read_exr(self.folder / file), self.tev.images[name]
        self.assertEqual(shown.keys(), image.channels.keys())
        x0, y0, x1, y1 = image.window
        for channel, values in image.channels.items():
            frame = numpy.zeros(image.frame[::-1], "<f4")
            frame[y0:y1, x0:x1] = values
            self.assertTrue(shown[channel].tobytes() == frame.tobytes(), channel)


class Render(DisplayTest):
    def command(self, *options):
        return ("render", *self.scene, *self.tev.option, "--threads", 2, *options)

    def test_every_channel_of_every_frame_is_shown_where_its_crop_is(self):
        self.tev.watch()
        self.ferry(*self.command(*EVERY_AOV, *CROP, "--spp", 2, "--frames", "1-2", "-o", "f#.exr"))
        for name in ("f1.exr", "f2.exr"):
            self.assert_shown(name, name)

    def test_the_bytes_are_those_that_tevclient_sends(self):
        self.tev.socket.listen()
        crop = ("--resolution", "150x100", "--crop", "37,21,40,23")
        self.ferry(*self.command(*crop, "--spp", 2, "-o", "é.exr"))
        with self.tev.socket.accept()[0] as connection, connection.makefile("rb") as stream:
            sent = stream.read()
        image = read_exr(self.folder / "é.exr")
        pixels = numpy.stack([image[name] for name in TEVCLIENT_NAMES], axis=-1)
        update = TEVCLIENT_UPDATE + pixels.tobytes()
        self.assertEqual(sent[: len(TEVCLIENT_CREATE)], TEVCLIENT_CREATE)
        self.assertEqual(sent[-len(update) :], update)

    def test_a_viewer_that_is_absent_is_mentioned_once(self):
        said = self.ferry(*self.command("--spp", 1, "-o", "out.exr")).stderr
        self.assertEqual(said.count("No viewer at localhost"), 1)
        self.assert_fails(["render", *self.scene, "-o", "a.exr", "--display", "nowhere"], "--display")

    def test_a_viewer_that_never_reads_or_that_closes_does_not_stop_the_render(self):
        self.tev.socket.listen()
        command = self.command(*EVERY_AOV, "--resolution", "640x360", "--spp", 1, "-o", "out.exr")
        for closes in (False, True):
            process = self.start(*command)
            with self.tev.socket.accept()[0] as connection:
                if closes:
                    connection.recv(1)
                    connection.close()
                self.assertEqual(process.wait(self.timeout), 0)
            self.assertEqual(read_exr(self.folder / "out.exr")["samples"].min(), 1)


class OnAFarm(FarmTest, DisplayTest):
    def test_submit_refine_and_wait_show_the_final_pixels(self):
        self.start_farm(2)
        self.tev.watch()
        self.ferry("submit", *self.scene, *EVERY_AOV, *CROP, "--spp", 2, *self.tev.option, "-o", "a.exr")
        self.assert_shown("a.exr", "a.exr")
        self.tev.watch()
        self.ferry("refine", *self.job_numbers(), "--spp", 4, *self.tev.option, "-o", "b.exr")
        self.assert_shown("b.exr", "b.exr")
        self.tev.watch()
        job = self.job_numbers()[1]
        self.ferry("wait", job, *self.tev.option)
        self.assert_shown(f"job {job}", "b.exr")

        self.ferry("wait", job, "-o", "farm.png")
        self.ferry("preview", job, "-o", "preview.png")
        self.reference(*self.scene, *CROP, "--spp", 4, name="reference.png")
        self.assertEqual(len({path.read_bytes() for path in self.folder.glob("*.png")}), 1)

    def test_a_viewer_that_starts_late_sees_the_tiles_refine(self):
        self.start_farm(2)
        process = self.start("submit", *self.scene, *CROP, "--spp", 65536, *self.tev.option)
        self.assertTrue(any("No viewer" in line for line in process.stderr))
        self.tev.watch()
        wait_until(lambda: len(self.tev.counts_seen - {0}) >= 3, "three counts of samples")
        self.assertLess(max(self.tev.counts_seen), 65536)
