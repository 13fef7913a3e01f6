"""OpenPBR and the standard surface, input by input. docs/usd-materials.md has the table."""

from shading import values
from shading.definitions import FIRST_STANDARD_INPUTS, FIRST_STANDARD_SURFACE, OPEN_PBR_INPUTS, STANDARD_INPUTS, Default
from shading.library.colors import LUMINANCE
from shading.network import DIRECTIONS, Shader
from shading.parameters import (
    Surface,
    Value,
    absorption,
    are_equal,
    as_in_open_pbr,
    colored,
    edge_tint,
    face_on,
    put_under_coat,
    recolored,
    scaled_ior,
    square,
    subsurface,
    turns_of,
)
from shading.values import add, apply, divide, is_constant, is_node, mix, multiply, subtract


class LayeredSurface:
    """What the two models share. The inputs of both go by OpenPBR's names here. Those of a layer that is absent
    are not looked at, so nothing that feeds them is refused.

    Blender's exporter copies its own shader's inputs, so for its files they keep the meaning that they had there."""

    inputs: dict[str, tuple[str, Default]]

    def __init__(self, shader: Shader) -> None:
        self._shader = shader
        self._metalness = self._read("base_metalness")
        self._has_metal = not is_constant(self._metalness, 0)
        self._has_dielectric = not is_constant(self._metalness, 1)
        self._transmission = self._read("transmission_weight") if self._has_dielectric else values.ZERO
        self._has_glass = not is_constant(self._transmission, 0)
        self._has_diffuse = self._has_dielectric and not is_constant(self._transmission, 1)
        self._is_thin = not is_constant(self._constant("geometry_thin_walled"), 0)
        self._coat = self._read("coat_weight")
        self._has_coat = not is_constant(self._coat, 0)
        self._surface: Surface = {}
        shader.pass_over(*(name for name, _ in self.inputs.values()))
        if not self._has_glass or self._is_thin:
            shader.pass_over("dielectric_priority")
        if not self._has_glass:
            shader.pass_over("transmit_aovs", "transmission_shadow_density")

    def parameters(self) -> Surface:
        self._add_base()
        self._surface |= {"alpha": self._opacity(), "normal": self._read("geometry_normal")}
        if self._has_metal or self._has_glass or self._has("specular_weight"):
            self._surface |= {"roughness": self._read("specular_roughness"), "ior": self._read("specular_ior")}
            self._surface["anisotropy"] = self._read("specular_roughness_anisotropy")
            self._add_specular()
            if self._has("thin_film_weight") and self._has("thin_film_thickness"):
                self._shader.unsupported("spectral", "a thin film is left out")
        if self._has_coat:
            self._add_coat()
        self._add_anisotropy()
        if self._has("fuzz_weight"):
            self._add_fuzz()
        if self._has("emission_luminance"):
            self._add_emission()
        return self._surface

    def _add_base(self) -> None:
        diffuse = metal = glass = values.ZERO
        if (self._has_metal or self._has_diffuse) and self._has("base_weight"):
            diffuse = metal = multiply(self._read("base_weight"), self._color("base_color"))
        if self._has_diffuse:
            self._surface["diffuse_roughness"] = self._read("base_diffuse_roughness")
            if self._has("subsurface_weight"):
                diffuse = self._add_subsurface(diffuse)
        if self._has_glass:
            glass = self._add_glass()
        self._surface |= colored(diffuse, metal, glass, self._metalness, self._transmission)

    def _add_subsurface(self, diffuse: Value) -> Value:
        """Returns what is then reflected diffusely."""
        weight, color = self._read("subsurface_weight"), self._color("subsurface_color")
        if self._is_thin:
            through = self._share_through_a_sheet()
            self._surface["diffuse_transmission"] = multiply(multiply(color, through), weight)
            return mix(diffuse, multiply(color, subtract(1, through)), weight)
        if self._has("subsurface_radius") and self._has("subsurface_radius_scale"):
            radius = multiply(self._read("subsurface_radius"), self._read("subsurface_radius_scale"))
            anisotropy = self._read("subsurface_scatter_anisotropy")
            self._surface |= subsurface(weight, color, radius, anisotropy, self._shader)
            return values.ZERO if is_constant(weight, 1) else diffuse
        return mix(diffuse, color, weight)

    def _add_glass(self) -> Value:
        """Returns its tint. MaterialX tints light as it enters a solid and again as it leaves. Ferry's tint is
        that of both together, and so is the colour that Blender exports."""
        if self._has("transmission_extra_roughness"):
            self._shader.unsupported("materials", "the extra roughness of glass is left out")
        if self._is_thin:
            self._surface["thin_walled"] = values.ONE
            return self._read("transmission_color")
        self._surface["glass_priority"] = self._shader.constant("dielectric_priority", 0)
        if self._has("transmission_dispersion_scale"):
            self._shader.unsupported("spectral", "dispersion is left out")
        if (depth := self._constant("transmission_depth")[0]) <= 0:
            color = self._read("transmission_color")
            return color if self._shader.is_from_blender else square(color)
        if self._has("transmission_scatter"):
            self._shader.unsupported("volumes", "scattering within glass is left out")
        self._surface |= absorption(self._constant("transmission_color"), depth)
        return values.ONE

    def _add_specular(self) -> None:
        weight, color = self._read("specular_weight"), self._read("specular_color")
        self._surface |= {"specular_weight": weight, "specular_color": color}
        if self._has_glass:
            self._surface["glass_specular_color"] = color

    def _add_coat(self) -> None:
        self._surface |= {
            f"coat_{name}": self._read(f"coat_{name}") for name in ("weight", "color", "roughness", "ior")
        }
        self._surface["coat_anisotropy"] = self._read("coat_roughness_anisotropy")
        put_under_coat(self._surface, self._read("geometry_coat_normal"))

    def _add_anisotropy(self) -> None:
        """The base and the coat share one tangent."""
        layers = (("", "geometry_tangent", "specular_rotation"), ("coat_", "geometry_coat_tangent", "coat_rotation"))
        turns = [
            self._rotation(tangent, rotation)
            for layer, tangent, rotation in layers
            if not is_constant(self._surface.get(f"{layer}anisotropy", values.ZERO), 0)
        ]
        if turns:
            self._surface["anisotropy_rotation"] = turns[0]
            if not are_equal(turns[0], turns[-1]):
                self._shader.unsupported("materials", "a coat that is brushed in its own direction takes its base's")

    def _add_fuzz(self) -> None:
        self._surface |= {name: self._read(name) for name in ("fuzz_weight", "fuzz_color", "fuzz_roughness")}

    def _add_emission(self) -> None:
        emission = self._surface["emission"] = multiply(self._read("emission_luminance"), self._read("emission_color"))
        self._surface["emits_both_sides"] = values.lanes(self._is_thin and not is_constant(emission, 0))
        if self._has_coat:
            passed = multiply(self._read("coat_color"), subtract(1, face_on(self._read("coat_ior"))))
            self._surface["emission"] = multiply(emission, mix(1, passed, self._coat))

    def _rotation(self, tangent: str, rotation: str) -> Value:
        """In turns. The standard surface's rotation is clockwise."""
        turns = subtract(turns_of(self._read(tangent)), self._read(rotation))
        return subtract(turns, apply("floor", turns))

    def _color(self, name: str) -> Value:
        return self._read(name)

    def _opacity(self) -> Value:
        return self._read("geometry_opacity")

    def _share_through_a_sheet(self) -> Value:
        return values.ONE

    def _read(self, name: str) -> Value:
        read = self._shader.direction if name.endswith(DIRECTIONS) else self._shader.input
        return read(*self.inputs[name])

    def _constant(self, name: str) -> Value:
        return self._shader.constant(*self.inputs[name])

    def _has(self, name: str) -> bool:
        return not is_constant(self._read(name), 0)


class OpenPbr(LayeredSurface):
    inputs = OPEN_PBR_INPUTS

    def _share_through_a_sheet(self) -> Value:
        return multiply(add(1, self._read("subsurface_scatter_anisotropy")), 0.5)

    def _add_specular(self) -> None:
        """The weight scales a dielectric's reflection face on, by way of its index, and all of a metal's."""
        super()._add_specular()
        surface, weight = self._surface, self._read("specular_weight")
        if self._has_metal and not self._shader.is_from_blender:
            surface["metal_weight"] = weight
            if not is_node(weight) and weight.max() > 1:
                surface |= recolored(surface, "metal_color", lambda color: multiply(color, weight.clip(1)))
        if not self._has_dielectric or (self._has_glass and self._shader.is_from_blender):
            return
        surface["specular_weight"] = values.ONE
        ior = surface["ior"]
        if self._has_coat and not self._shader.is_from_blender:
            ratio = divide(ior, self._read("coat_ior"))
            under_coat = mix(ior, apply("max", ratio, divide(1, ratio)), self._coat)
            if self._has_glass or is_node(under_coat):
                # A coat does not change how far the glass under it bends light.
                surface["specular_weight"] = divide(face_on(under_coat), face_on(ior))
                if self._has_glass:
                    surface["glass_specular_weight"] = surface["specular_weight"]
            else:
                ior = under_coat
        surface["ior"] = scaled_ior(ior, weight)

    def _add_coat(self) -> None:
        super()._add_coat()
        self._surface["coat_darkening"] = self._shader.input("coat_darkening", not self._shader.is_from_blender)
        if "roughness" in self._surface and self._has("coat_roughness") and not self._shader.is_from_blender:
            base, coat = (apply("power", self._surface[name], 4) for name in ("roughness", "coat_roughness"))
            both = apply("power", apply("min", add(base, multiply(coat, 2)), 1), 0.25)
            self._surface["roughness"] = mix(self._surface["roughness"], both, self._coat)


class StandardSurface(LayeredSurface):
    def __init__(self, shader: Shader) -> None:
        self.inputs = FIRST_STANDARD_INPUTS if shader.identifier == FIRST_STANDARD_SURFACE else STANDARD_INPUTS
        super().__init__(shader)

    def parameters(self) -> Surface:
        surface = super().parameters()
        if not all(is_constant(self._shader.input(f"indirect_{lobe}", 1), 1) for lobe in ("diffuse", "specular")):
            self._shader.unsupported("materials", "Arnold's factors on indirect light are left out")
        for layer in ("", "coat_"):
            if (names := (f"{layer}roughness", f"{layer}anisotropy"))[1] in surface:
                surface |= zip(names, as_in_open_pbr(*(surface[name] for name in names)))
        if not is_constant(surface.get("diffuse_roughness", values.ZERO), 0):
            surface["classic_oren_nayar"] = values.ONE
        return surface

    def _color(self, name: str) -> Value:
        if not self._has_coat or not self._has("coat_darkening"):
            return self._read(name)
        return apply(
            "power", self._read(name), add(1, multiply(values.clamp(self._coat), self._read("coat_darkening")))
        )

    def _add_fuzz(self) -> None:
        """Its sheen lies on the diffuse layer alone, and has an alpha for its roughness."""
        if self._shader.is_from_blender:
            return super()._add_fuzz()
        sheen = multiply(self._read("fuzz_weight"), self._read("fuzz_color"))
        self._surface["sheen_roughness"] = apply("power", self._read("fuzz_roughness"), 0.5)
        diffuse = multiply(subtract(1, self._metalness), subtract(1, self._transmission))
        self._surface["sheen_color"] = multiply(sheen, diffuse)

    def _opacity(self) -> Value:
        return values.dot(self._read("geometry_opacity"), LUMINANCE)

    def _add_specular(self) -> None:
        """The weight scales a dielectric's reflection at every angle, and with the colour it tints a metal's edge."""
        super()._add_specular()
        surface, weight = self._surface, self._read("specular_weight")
        if self._shader.is_from_blender:
            return
        if not self._has_dielectric:
            surface["specular_color"] = edge_tint(surface["base_color"], multiply(surface["specular_color"], weight))
        elif self._has_glass:
            surface["glass_specular_weight"] = weight
        elif not is_node(weight) and weight.max() > 1:
            surface["ior"] = scaled_ior(surface["ior"], weight.clip(1))

    def _add_coat(self) -> None:
        super()._add_coat()
        self._surface["coat_darkening"] = values.ZERO
        if "roughness" in self._surface and self._has("coat_affect_roughness"):
            amount = multiply(multiply(self._read("coat_affect_roughness"), self._coat), self._read("coat_roughness"))
            self._surface["roughness"] = mix(self._surface["roughness"], 1, amount)
