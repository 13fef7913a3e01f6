"""Random curves, of hair or of anything else, for random_stages.py."""

from usd_stages import material, prim, shader


def hair(stage, name):
    nodes = [
        shader("tint", "ND_geompropvalue_color3", 'string geomprop = "displayColor"'),
        shader("dye", "ND_chiang_hair_absorption_from_color", "color3f color <- tint.out"),
        shader("melanin", "ND_deon_hair_absorption_from_melanin", f"float melanin_concentration = {stage.share()}"),
    ]
    inputs = [f"float2 roughness_{lobe} = ({stage.share()}, {stage.share()})" for lobe in ("R", "TT", "TRT")]
    inputs += [f"float cuticle_angle = {stage.share()}", f"float ior = {stage.one_of(1, 1.55, 4)}"]
    absorption = f"float3 absorption_coefficient <- {stage.one_of('dye', 'melanin')}.out"
    fibre = shader("fibre", "ND_chiang_hair_bsdf", absorption, *inputs)
    return material(name, "ND_surface", "token bsdf <- fibre.out", nodes=[fibre, *nodes])


def other(stage, name):
    inputs = [f"float transmission_weight = {stage.one_of(0, 1)}", f"float geometry_opacity = {stage.one_of(1, 1, 0.5)}"]
    inputs += [f"float specular_roughness = {stage.share()}", f"bool geometry_thin_walled = {stage.one_of(0, 0, 1)}"]
    return material(name, "ND_open_pbr_surface_surfaceshader", *inputs)


def groom(stage, look):
    curves, points = stage.one_of((1, 91), (3, 4), (60, 7))
    steps = stage.random.normal(0, stage.one_of(0.02, 0.2), (curves, points, 3)) + (0, 1 / points, 0)
    positions = (stage.random.uniform(-1, 1, (curves, 1, 3)) + steps.cumsum(1)).reshape(-1, 3)
    rate, count = stage.one_of(("constant", 1), ("uniform", curves), ("vertex", len(positions)))
    widths = stage.random.random(count) * stage.one_of(0.02, 0.1, 0.6)
    colors = list(map(tuple, stage.random.random((curves, 3)).tolist()))
    body = [
        f"int[] curveVertexCounts = {[points] * curves}",
        stage.samples("point3f[] points", positions, 0.05),
        f'float[] widths = {widths.tolist()} (interpolation = "{rate}")',
        f'color3f[] primvars:displayColor = {colors} (interpolation = "uniform")',
        f'uniform token type = "{stage.one_of("linear", "cubic", "cubic")}"',
        f'uniform token basis = "{stage.one_of("bezier", "bspline", "catmullRom")}"',
        f'uniform token wrap = "{stage.one_of("nonperiodic", "pinned", "periodic")}"',
        stage.one_of("", "", "normal3f[] normals = [(0.3, 0, 1)]", 'token primvars:arnold:mode = "ribbon"'),
    ]
    return stage.one_of(hair, hair, other)(stage, look.rpartition("/")[2]), prim("BasisCurves", "curves", *body)
