import os
import re
import shutil
import signal
import time

from harness import FERRY, FerryTest


class Usage(FerryTest):
    processors = 1

    def test_no_destructor_of_a_library_runs_as_a_command_ends(self):
        generate = ("generate", "harbor", "--size", "10MB", "--threads", 2, "-o", "baked")
        loader = self.ferry(*generate, env=os.environ | {"LD_DEBUG": "libs"}).stderr
        self.assertIn("calling init", loader)
        if "FERRY_SANITIZED" not in os.environ:
            self.assertNotIn("calling fini", loader)

    def test_no_thread_is_detached_once_it_runs(self):
        """See src/base/system/detached_thread.h."""
        calls = self.ferry("--dynamic", "--undefined-only", "--demangle", FERRY, program="nm").stdout
        self.assertIn("std::thread::join", calls)
        self.assertNotIn("std::thread::detach", calls)

    def test_version(self):
        self.assertRegex(self.ferry("--version").stdout, r"^ferry \d+\.\d+\.\d+\n$")

    def test_every_command_has_help_that_fits_a_terminal(self):
        overview = self.ferry("--help").stdout
        self.assertIn("Examples:", overview)
        commands = re.findall(r"^  ([a-z]+)  ", overview, re.MULTILINE)
        self.assertLessEqual({"diff", "submit", "worker"}, set(commands))
        for command in commands:
            with self.subTest(command):
                text = self.ferry(command, "--help").stdout
                self.assertIn(f"Usage: ferry {command}", text)
                self.assertLessEqual(max(map(len, text.splitlines())), 120)

    def test_bad_usage_points_to_the_help(self):
        self.assert_fails([], "a command is needed", "Usage:")
        self.assert_fails(["paint"], "'paint' is not a command")
        self.assert_fails(["help", "submit"], "'help' is not a command", "COMMAND --help")
        self.assert_fails(["farm", "down"], "--dir", "ferry farm down --help")
        self.assert_fails(["diff", "a.exr"], "ferry diff --help")
        self.assert_fails(["diff", "a.exr", "b.exr", "--gently"], "--gently")

    def test_output_to_a_full_disk_is_a_failure(self):
        with open("/dev/full", "w") as full:
            self.assert_fails(["--help"], "standard output", expect=1, stdout=full)

    def test_notes_that_cannot_be_written_stop_nothing(self):
        self.write("empty.pbrt", "WorldBegin")
        frames = ("render", "empty.pbrt", "--resolution", "8x8", "--spp", 1, "--frames", "1-2")
        with open("/dev/full", "w") as full:
            self.ferry(*frames, "-o", "full.#.exr", stderr=full)
        self.ferry(*frames, "-o", "closed.#.exr", preexec_fn=lambda: os.close(2))
        self.ferry("diff", "full.2.exr", "closed.2.exr")

    def test_a_reader_that_has_gone_ends_it_without_a_word(self):
        reader, writer = os.pipe()
        os.close(reader)
        self.addCleanup(os.close, writer)
        for command in (["--help"], ["completion", "bash"]):
            self.assertEqual(self.ferry(*command, expect=-signal.SIGPIPE, stdout=writer).stderr, "")

    def test_an_old_cpu_is_told_so(self):
        if not shutil.which("qemu-x86_64"):
            self.skipTest("qemu-x86_64 is absent")
        arguments = ["-cpu", "Nehalem", FERRY, "--version"]
        self.assert_fails(arguments, "x86-64-v3", expect=1, program="qemu-x86_64")


class Interruption(FerryTest):
    def interrupt_while_writing(self, number):
        process = self.start(
            *("generate", "harbor", "--size", "2GB", "--threads", 2, "-o", "harbor"),
            preexec_fn=lambda: signal.signal(number, signal.SIG_DFL),
        )
        while len(list(self.folder.glob(".harbor.*/blobs/*/*"))) < 20:
            self.assertIsNone(process.poll())
            time.sleep(0.01)
        process.send_signal(number)
        self.assertEqual(process.wait(), -number)

    def test_leaves_nothing(self):
        self.interrupt_while_writing(signal.SIGINT)
        self.assertEqual(self.files(), [])

    def test_leaves_an_older_scene_as_it_was(self):
        self.ferry("bake", self.write("empty.pbrt", "WorldBegin"), "-o", "harbor")
        before = self.files()
        self.interrupt_while_writing(signal.SIGTERM)
        self.assertEqual(self.files(), before)
