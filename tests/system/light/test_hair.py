"""A lock of hair from a pbrt file, against Mitsuba 3's own curves and model of hair."""

import json
import subprocess

import numpy

from harness import FerryTest, read_exr

RADIUS = 0.006
SIDE = 32
SUNS = [(0.3, -0.4, 1), (-0.5, 0.2, -1)]
PBRT = f"""Scale -1 1 1 LookAt 0 0 5  0 0 0  0 1 0 Camera "orthographic" PixelFilter "box"
Film "rgb" "integer xresolution" {SIDE} "integer yresolution" {SIDE}
WorldBegin
Material "hair" "rgb sigma_a" [0.05 0.3 1.5] "float beta_m" 0.45 "float beta_n" 0.65 "float alpha" 4
"""
MITSUBA = f"""
import json, mitsuba, numpy
mitsuba.set_variant("scalar_rgb")
fibre = dict(type="hair", longitudinal_roughness=0.45, azimuthal_roughness=0.65, scale_tilt=4, int_ior=1.55, ext_ior=1.0)
view = mitsuba.ScalarTransform4f().look_at((0, 0, 5), (0, 0, 0), (0, 1, 0))
scene = dict(
    type="scene",
    integrator=dict(type="path", max_depth=34),
    sensor=dict(type="orthographic", to_world=view, film=dict(type="hdrfilm", width={SIDE}, height={SIDE}, rfilter=dict(type="box"))),
    lock=dict(type="bsplinecurve", filename="lock.txt", bsdf=fibre | dict(sigma_a=dict(type="rgb", value=(0.05, 0.3, 1.5)))),
    **{{f"sun{{i}}": dict(type="directional", direction=sun, irradiance=1.0) for i, sun in enumerate({SUNS})}},
)
print(json.dumps(numpy.array(mitsuba.render(mitsuba.load_dict(scene), spp=2048)).tolist()))
"""


def bands(pixels):
    return numpy.reshape(pixels, (4, -1, 3)).mean(1)


class Lock(FerryTest):
    def test_each_band_is_as_bright_as_in_mitsuba(self):
        random = numpy.random.default_rng(1)
        along = numpy.linspace(-1.5, 1.5, 6)[:, None]
        hairs = random.normal(0, (0.25, 0.02, 0.2), (500, 1, 3)) + along * (0, 1, 0) + along**2 * (0, 0, 0.3)
        hairs += along * random.normal(0, 0.05, (500, 1, 3))
        self.write("lock.txt", "\n\n".join("\n".join(f"{x} {y} {z} {RADIUS}" for x, y, z in hair) for hair in hairs) + "\n")
        said = subprocess.check_output([self.wheel_python("mitsuba"), "-c", MITSUBA], text=True, cwd=self.folder)

        lines = [f'LightSource "distant" "point3 from" [0 0 0] "point3 to" [{x} {y} {z}]' for x, y, z in SUNS]
        style = f'"string type" "cylinder" "string basis" "bspline" "float width" {2 * RADIUS}'
        lines += [f'Shape "curve" {style} "point3 P" [{" ".join(map(str, hair.ravel()))}]' for hair in hairs]
        self.write("lock.pbrt", PBRT + "\n".join(lines))
        self.ferry("render", "lock.pbrt", "--spp", 2048, "--threads", self.processors, "-o", "lock.exr")
        ratios = bands(read_exr(self.folder / "lock.exr").rgb) / bands(json.loads(said))
        print(f"From {ratios.min():.3f} to {ratios.max():.3f} of Mitsuba's light")
        numpy.testing.assert_allclose(ratios, 1, atol=0.03)
