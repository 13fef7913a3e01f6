"""Random volumes, for random_stages.py."""

from usd_volumes import box, grid, smoke, volume


def cloud(stage, look):
    side = stage.one_of(3, 14, 30)

    def noise(name, *channels, size=2 / side):
        values = stage.random.normal(0.5, 1, (side, side, side, *channels))
        return grid(values if name == "vel" else values.clip(0), name, size, (-side // 2,) * 3)

    def coefficient():
        return stage.one_of(0, 1, stage.random.random(3)) * stage.one_of(0.3, 4) / stage.size

    density = stage.one_of(noise("density"), noise("density", 3), box((-1, -1, -1), (1, 1, 0.3), size=1 / 16))
    grids = [density, noise("heat", *stage.one_of((), (3,)), size=1.3 / side)] + [noise("vel", 3)] * stage.chance(0.3)
    material = smoke("look", coefficient(), coefficient(), coefficient(), stage.one_of(0, 0.9, -0.5), stage.one_of("density", "heat"))
    return material, volume(stage.folder, "cloud", grids, file=f"{look.split('/')[1]}.vdb")
