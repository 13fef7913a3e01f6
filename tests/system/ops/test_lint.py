"""Each check of tools/lint.py passes a sound little tree, and fails it once it is broken."""

import json
import shutil
import subprocess
import sys

from harness import ROOT, FerryTest


class Lint(FerryTest):
    processors = 1

    def lint(self, check, expect):
        arguments = ["-B", ROOT / "tools/lint.py", "--root", self.folder, check]
        return self.ferry(*arguments, program=sys.executable, expect=expect).stdout

    def assert_catches(self, check, name, sound, broken, complaint, build=lambda: None):
        self.write(name, broken)
        build()
        self.assertIn(complaint, self.lint(check, expect=1))
        self.write(name, sound)
        build()
        self.lint(check, expect=0)

    def require(self, tool):
        if not shutil.which(tool):
            self.skipTest(f"{tool} is absent; `./run lint` installs it")

    def test_includes_point_down(self):
        down = '#include "base/math/box.h"\n#include <net/if.h>\n'
        for upward in '"render/film/film.h"', "<cli/options/options.h>", '"base/../cli/a.h"', '"nearby.h"':
            with self.subTest(upward):
                broken = f"{down}#include {upward}\n"
                self.assert_catches("layers", "src/scene/deep/a.h", down, broken, "a.h:3")

    def test_layers_of_one_row_make_no_circle(self):
        self.write("src/net/a.h", '#include "store/a.h"\n')
        self.write("src/store/a.h", '#include "protocol/a.h"\n')
        broken = '#include "net/a.h"\n'
        self.assert_catches("layers", "src/protocol/a.h", "", broken, "include each other")

    def test_sub_folders_make_no_circle(self):
        self.write("src/worker/worker.h", '#include "worker/trace/a.h"\n')
        self.write("src/worker/trace/a.h", '#include "worker/tiles/a.h"\n')
        for upward in "worker/trace/a.h", "worker/worker.h":
            with self.subTest(upward):
                broken = f'#include "{upward}"\n'
                self.assert_catches("layers", "src/worker/tiles/a.h", "", broken, "include each other")

    def test_tests_mirror_the_folders(self):
        self.write("src/worker/tiles/home.h", "")
        self.write("tests/worker/tiles/home_test.cpp", "")
        self.lint("layers", expect=0)
        self.write("tests/worker/home_test.cpp", "")
        self.assertIn("belongs in tests/worker/tiles/", self.lint("layers", expect=1))

    def test_every_folder_is_a_layer(self):
        self.write("src/misc/a.h", "")
        self.assertIn("in no layer", self.lint("layers", expect=1))

    def test_control_flow(self):
        sound = """int f(int a) {  // if (std::exchange(a, 0)) a ? g() : h();
          switch (a) { case E::kOne: return a ? 1 : 2; }
          for (int b : std::exchange(list, {})) table[b ? 0 : 1].add(a ? "?" : "!");
          return a > 0 ? a : -a;
        }
        void g(int a) { run([&] { return a ? 1 : 2; }); a = a ? 1 : 2; }
        """
        for statement in (
            "a ? g() : h();",
            "if (b) return a ? g() : h();",
            "run([&] { a ? g() : h(); });",
            "if (b && std::exchange(a, 1) > 0) g();",
            "changed |= std::exchange(a, b) != b;",
        ):
            with self.subTest(statement):
                broken = f"{sound}void h(int a, int b) {{ {statement} }}"
                self.assert_catches("control", "src/base/a.cpp", sound, broken, "a.cpp:7")

    def test_length(self):
        self.assert_catches("length", "tests/a.py", "\n" * 600, "\n" * 601, "601 lines")

    def test_names(self):
        source = "namespace ferry {\n%s\n}  // namespace ferry\n"
        self.write("src/worker/a.h", source % "class Call {\n  struct Lane {};\n};")
        sound = source % "class Call;\nenum class Call : int;\nstruct Lane {};\nnamespace {\nclass Call {};\n}  // namespace"
        for again in "class Call {\n};", "struct Call final : Base {};", "class Call\n    : Base {};", "enum class Call { kOne };":
            with self.subTest(again):
                self.assert_catches("names", "src/coordinator/a.cpp", sound, source % again, "ferry::Call is also defined")

    def test_libm(self):
        def build():
            (self.folder / "build/src/base").mkdir(parents=True, exist_ok=True)
            command = "g++ -c a.cpp && ar rc build/src/base/libferry_base.a a.o"
            subprocess.run(command, shell=True, check=True, cwd=self.folder)

        source = "#include <math.h>\nfloat f(float x) { return %s; }"
        sound, broken = source % "sqrtf(x)", source % "powf(x, x)"
        self.assert_catches("libm", "a.cpp", sound, broken, "calls powf", build)
        self.write("src/simulator/CMakeLists.txt", "")
        self.assertIn("src/simulator has not been built", self.lint("libm", expect=1))

    def test_a_strict_run_refuses_a_skipped_test(self):
        for code in 0, 77:
            self.write(
                "CTestTestfile.cmake",
                f"""add_test(a /bin/sh -c "echo test_a ... skipped no scene; exit {code}")
                set_tests_properties(a PROPERTIES SKIP_RETURN_CODE 77)""",
            )
            self.ferry("--output-junit", "results.xml", program="ctest")
            arguments = ("-B", ROOT / "tools/refuse_skips.py", "results.xml")
            said = self.ferry(*arguments, program=sys.executable, expect=int(code == 77)).stderr
        self.assertIn("a was skipped: no scene", said)

    def test_format(self):
        self.require("clang-format")
        shutil.copy(ROOT / ".clang-format", self.folder)
        self.assert_catches("format", "src/base/a.h", "int* a;\n", "int *a;\n", "a.h:1")

    def test_scripts(self):
        self.require("shellcheck")
        self.require("pyflakes3")
        script = "#!/bin/sh\nrm %s\n"
        self.assert_catches("scripts", "run", script % '"$1"', script % "$1", "SC2086")
        self.assert_catches("scripts", "bench/a.py", "print(1)\n", "print(x)\n", "undefined name")

    def test_ruff(self):
        self.wheel_python("lint")
        source = "def f(a=%s):\n    return a\n"
        self.assert_catches("ruff", "tests/a.py", source % "()", source % "[]", "tests/a.py:1")

    def test_types(self):
        self.wheel_python("lint")
        self.write("tests/a.py", "def f(a):\n    return a\n")
        sound = "def f(a: int) -> int:\n    return a\n"
        self.assert_catches("types", "tools/a.py", sound, sound.replace(": int", ""), "no-untyped-def")
        self.assert_catches("types", "tools/a.py", sound, sound.replace("> int", "> str"), "return-value")

    def test_javascript(self):
        self.require(ROOT / "tools/eslint/node_modules/.bin/eslint")
        source = "export const title = %s.title;\n"
        self.assert_catches("javascript", "src/page/a.js", source % "document", source % "page", "no-undef")

    def test_units(self):
        self.require("clang-query")
        unit = str(self.write("build/units/a.cpp", '#include "../../a.cpp"\n#include "../../b.cpp"\n'))
        entry = {"directory": str(self.folder), "file": unit, "arguments": ["g++", "-c", unit]}
        self.write("build/compile_commands.json", json.dumps([entry]))
        self.write("b.cpp", "int size(int);\nnamespace { int twice() { return 2 * size(1); } }\n")
        source = "namespace { int %s(long) { return 0; } }\n"
        self.assert_catches("units", "a.cpp", source % "length", source % "size", "b.cpp:2: uses the local name")

    def test_tidy(self):
        self.require("clang-tidy")
        shutil.copy(ROOT / ".clang-tidy", self.folder)
        source = str(self.write("src/base/a.cpp", '#include "a.h"\n'))
        entry = {"directory": str(self.folder), "file": source, "arguments": ["g++", "-c", source]}
        self.write("build/compile_commands.json", json.dumps([entry]))
        header = "#include <string>\n"
        header += "inline auto f(std::string a) { auto b = std::move(a); return %s; }"
        sound, broken = header % "b", header % "a + b"
        self.assert_catches("tidy", "src/base/a.h", sound, broken, "use-after-move")
