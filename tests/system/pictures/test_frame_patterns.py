"""A farm manager runs one frame in each task, and no task may replace another's files."""

from farm import FarmTest

SCENE = 'Camera "perspective" WorldBegin Translate 0 0 4 Shape "disk" LightSource "infinite"'
PAN = '{"resolution": [8, 8], "spp": 1, "camera": {"fov": {"keys": {"-2": 20, "2": 80}}}}'
PATTERNS = ("####", "%04d", "$F4", "${F4}", "<F4>", "@@@@")
TASKS = {"0001": "--frames=1", "-002": "--frames=-2", "0002": "--time=2", "0001.5": "--time=1.5"}


class FramePatterns(FarmTest):
    def setUp(self):
        super().setUp()
        self.order = (self.write("set.pbrt", SCENE), "--shot", self.write("pan.json", PAN))

    def names_in(self, folder):
        return {path.name for path in (self.folder / folder).iterdir()}

    def run_tasks(self, command, folder, pattern):
        (self.folder / folder).mkdir()
        for task in TASKS.values():
            self.ferry(command, *self.order, task, "-o", f"{folder}/f.{pattern}.exr", "--stats", f"{folder}/f.{pattern}.json")
        self.assertEqual(self.names_in(folder), {f"f.{number}.{kind}" for number in TASKS for kind in ("exr", "json")})

    def test_each_task_of_a_render_has_its_own_files(self):
        for index, pattern in enumerate(PATTERNS):
            with self.subTest(pattern):
                self.run_tasks("render", str(index), pattern)

    def test_each_task_of_a_submit_has_its_own_files(self):
        self.start_farm(2)
        self.run_tasks("submit", "farm", "%04d")
        for number, task in TASKS.items():
            self.ferry("render", *self.order, task, "-o", "here.exr")
            self.assert_same_image(f"farm/f.{number}.exr", "here.exr")

    def test_each_bake_has_its_own_folder(self):
        (self.folder / "cache").mkdir()
        for time in (1, 2):
            self.ferry("bake", "set.pbrt", "--time", time, "-o", "cache/set.$F4/")
        self.ferry("generate", "harbor", "--size", "10MB", "--production", "--time", 3, "-o", "cache/harbor.%d")
        self.assertEqual(self.names_in("cache"), {"set.0001", "set.0002", "harbor.3"})

    def test_a_folder_that_a_script_made_from_the_pattern_takes_no_frame(self):
        for folder in ("%04d", "0001", "C#"):
            (self.folder / folder).mkdir()
        for output in ("%04d/f.exr", "C#/f.exr"):
            self.ferry("render", *self.order, "--time", 1, "-o", output)
        self.assertEqual([self.names_in(folder) for folder in ("%04d", "0001", "C#")], [set(), {"f.exr"}, {"f.exr"}])

    def test_a_single_mark_is_text_when_there_is_no_frame(self):
        self.ferry("render", *self.order, "-o", "take#.exr")
        self.assertIn("take#.exr", self.names_in("."))

    def test_a_mark_that_ferry_does_not_expand_is_refused_before_any_work(self):
        self.start_farm(1, outputs=self.folder / "outputs")
        (self.folder / "{frame_number}").mkdir()
        for name in ("f_%dbeauty.exr", "f.$CUE_IFRAME.exr", "f.{{n}}.exr", "{frame_number}/f.exr"):
            for command in (("render", "--time", 1, "-o"), ("submit", "--frames", 1, "-o"), ("submit", "--frames", 1, "--write")):
                self.assert_fails([command[0], *self.order, *command[1:], name], "Ferry does not expand")
        self.assert_fails(["render", *self.order, "--time", 1, "-o", "f.#.exr", "--stats", "f.<ENDFRAME>.json"], "does not expand <ENDFRAME>")
        self.assertEqual((self.status()["jobs"], self.status()["scenes"]), ([], []))
        (self.folder / "@caramel").mkdir()
        for name in ("take#2.exr", "@caramel/f.exr", "icon@2x.exr", "50%denoised.exr", "$SHOT.#.exr"):
            self.ferry("render", *self.order, "--time", 1, "-o", name)

    def test_a_pattern_with_no_frame_is_refused_before_any_work(self):
        self.start_farm(2)
        commands = [("render", *self.order), ("submit", *self.order), ("wait", 1), ("refine", 1, "--spp", 2)]
        for pattern in ("%04d", "$F", "<F4>", "##"):
            for command in (*commands, ("preview", 1), ("bake", "set.pbrt"), ("generate", "harbor")):
                self.assert_fails([*command, "-o", f"f.{pattern}.exr"], "no number to put")
            for command in commands:
                self.assert_fails([*command, "-o", "f.exr", "--stats", f"f.{pattern}.json"], "no number to put")
        self.assertEqual((self.status()["jobs"], self.status()["scenes"]), ([], []))
