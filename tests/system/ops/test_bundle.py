import os
import shutil
import subprocess

from harness import FERRY, ROOT, FerryTest


class Bundle(FerryTest):
    def bundle(self, place):
        """Made in one place and moved to another."""
        if not (FERRY.parent / "launcher").exists():
            self.skipTest("the launcher is not built")
        subprocess.run([ROOT / "tools/bundle.sh", FERRY.parent, f"{self.folder}/dist/"], check=True)
        (self.folder / place).parent.mkdir(exist_ok=True)
        return (self.folder / "dist").rename(self.folder / place)

    def test_runs_in_a_root_that_holds_nothing_else(self):
        bundle = self.bundle("opt/any where")
        enter = [shutil.which("unshare"), "--root", self.folder]
        if os.geteuid() != 0:
            enter.append("--map-root-user")
        if subprocess.run([*enter, "--root", "/", "true"]).returncode != 0:
            self.skipTest("this user may not change the root")

        def inside(*arguments):
            command = [*enter[1:], "opt/any where/ferry", *arguments]
            return self.ferry(*command, program=enter[0], env={})

        self.assertRegex(
            inside("doctor").stdout,
            r"^/opt/any where/ferry:\nferry \d.*\n/opt/any where/etcd:\netcd Version",
        )
        render = ["render", "harbor", "--resolution", "64x36", "--spp", 2, "--threads", 2]
        inside("generate", "harbor", "--size", "10MB", "--threads", 2, "-o", "harbor")
        inside(*render, "-o", "inside.exr")
        self.ferry(*render, "-o", "outside.exr")
        inside("diff", "inside.exr", "outside.exr")

        shutil.copytree(self.wheel_python("denoiser").parents[1], bundle / "wheels/denoiser", symlinks=True)
        inside(*render, "--denoise", "-o", "denoised.exr")
        self.assertIn(b"denoised.R", (self.folder / "denoised.exr").read_bytes())

    def test_reads_usd_once_the_script_that_it_names_has_installed_the_wheels(self):
        installed = self.wheel_python("usd").parents[1]
        ferry = self.bundle("bundle").resolve() / "ferry"
        bake = ["bake", self.write("cube.usda", '#usda 1.0\ndef Cube "cube" {}'), "-o", "baked"]
        script = ferry.parent / "tools/install_wheels.sh"
        self.assert_fails(bake, f"`{script} usd`", expect=1, program=ferry, env={})

        # With the wheels in its place already, the script has nothing to fetch.
        (ferry.parent / "wheels").mkdir()
        (ferry.parent / "wheels/usd").symlink_to(installed)
        said = subprocess.check_output([script, "usd"], env={"PATH": os.environ["PATH"]})
        self.assertEqual(said, b"")
        self.assertIn("12 triangles", self.ferry(*bake, program=ferry, env={}).stderr)

    def test_runs_through_a_link_on_the_path(self):
        bundle = self.bundle("bundle").resolve()
        (self.folder / "link").symlink_to(bundle / "ferry")
        report = self.ferry("doctor", program="link", env={"PATH": str(self.folder)}).stdout
        self.assertIn(f"{bundle}/etcd:", report)

    def test_without_a_bundle_etcd_is_sought_on_the_path(self):
        self.assertIn(f"{FERRY}:\nferry ", self.ferry("doctor").stdout)
        self.assert_fails(["doctor"], "no etcd", "etcd-server", expect=1, env={"PATH": "/nowhere"})
