#define STB_IMAGE_WRITE_IMPLEMENTATION
#define STB_IMAGE_WRITE_STATIC
#include <stb/stb_image_write.h>

#include <complex>

#include "import/pbrt_fixture.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class PbrtMaterial : public PbrtTest {
 protected:
  void SetUp() override { write_image("a.pfm", {{0.125f, 0.25f}, {0.5f, 1}}); }

  const SurfaceParameters& parameters(const std::string& text) {
    load_world(fmt::format("{} {}", text, kTriangle));
    return only_mesh().mesh.material->parameters;
  }

  const TextureBinding& binding(TextureTarget target) const {
    const auto& bindings = only_mesh().mesh.material->bindings;
    return bindings.at(std::ranges::find(bindings, target, &TextureBinding::target) -
                       bindings.begin());
  }

  // The nearest texel.
  Rgba look_up(TextureTarget target, Vec2f uv) const {
    const TextureBinding& bound = binding(target);
    const auto& images = target == TextureTarget::kAlpha ? sink->masks : sink->textures;
    const TexelImage image = images.at(bound.texture).load();
    const auto texel = [](float at, float size) { return (at - std::floor(at)) * size; };
    const Vec2f at = bound.transform.point(uv);
    return image.at(texel(at.x, image.width), texel(at.y, image.height));
  }

  // Of a diffuse material whose reflectance is the texture "t".
  float reflectance(const std::string& textures, Vec2f uv) {
    const float factor =
        parameters(textures + R"( Material "diffuse" "texture reflectance" "t")").base_color.g;
    return factor * look_up(TextureTarget::kBaseColor, uv).color.g;
  }

  const std::string image_ = R"( "imagemap" "string filename" "a.pfm" )";
};

TEST_F(PbrtMaterial, RoughnessIsRemappedUnlessToldNot) {
  const std::string coated = R"(Material "coateddiffuse" "float roughness" 0.0625 )";
  EXPECT_EQ(parameters(coated).coat_roughness, 0.5f);
  const SurfaceParameters& raw = parameters(coated + R"("bool remaproughness" "false")");
  EXPECT_EQ(std::tuple(raw.coat_roughness, raw.coat_weight, raw.specular_weight),
            std::tuple(0.25f, 1, 0));
}

TEST_F(PbrtMaterial, TwoRoughnessesMakeACoatAnisotropic) {
  const float roughness =
      parameters(R"(Material "coateddiffuse" "float uroughness" 0.01 "float vroughness" 0.49)")
          .coat_roughness;
  EXPECT_NEAR(square(roughness), 0.5f, 1e-6);
  EXPECT_NEAR(only_mesh().mesh.material->extras.coat_anisotropy, -6.0 / 7, 1e-6);
  EXPECT_FALSE(only_mesh().mesh.uvs.empty());
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(PbrtMaterial, ACoatActsOnATextureAsOnAColour) {
  for (const Rgb c : {Rgb{1, 0.4f, 0.02f}, Rgb{0.1f, 0.3f, 0.9f}, Rgb::gray(0.97f)}) {
    const Rgb plain =
        parameters(
            fmt::format(R"(Material "coateddiffuse" "rgb reflectance" [{} {} {}])", c.r, c.g, c.b))
            .base_color;
    write("color.pfm", fmt::format("PF\n1 1\n-1\n{}", text_of(bytes_of(std::span(&c, 1)))));
    const Rgb factor =
        parameters(R"(Texture "color" "spectrum" "imagemap" "string filename" "color.pfm"
                                     Material "coateddiffuse" "texture reflectance" "color")")
            .base_color;
    const AssetKey image = only_mesh().mesh.material->bindings.at(0).texture;
    EXPECT_THAT(sink->textures.at(image).load().at(0, 0).color * factor,
                is_color(plain.r, plain.g, plain.b, 0.015f));
  }
}

TEST_F(PbrtMaterial, ACoatActsOnTheSpectrumOfItsBase) {
  const auto base = [&](Rgb c) {
    return parameters(fmt::format(R"(Material "coateddiffuse" "integer maxdepth" 64
                                     "rgb reflectance" [{} {} {}])",
                                  c.r, c.g, c.b))
        .base_color;
  };
  EXPECT_THAT(base(Rgb::gray(0.7f)), is_color(0.7f, 0.7f, 0.7f, 1e-3f));
  EXPECT_LT(base({1, 0.4f, 0}).r, 0.96f);
  constexpr float kLevels[] = {0, 0.02f, 0.4f, 0.9f, 1};
  for (int i = 0; i < 125; ++i) {
    const Rgb c = {kLevels[i % 5], kLevels[i / 5 % 5], kLevels[i / 25]};
    EXPECT_THAT(base(c), is_color(c.r, c.g, c.b, 0.15f));
  }
}

TEST_F(PbrtMaterial, AMetalReflectsAsItsIndexSays) {
  const SurfaceParameters& metal =
      parameters(R"(Material "conductor" "rgb eta" [1.5 1.5 1.5] "rgb k" [7 7 7])");
  const auto fresnel = [](double cosine) {
    const std::complex<double> n(1.5, 7);
    const auto inside = std::sqrt(1.0 - (1 - cosine * cosine) / (n * n));
    return (std::norm((cosine - n * inside) / (cosine + n * inside)) +
            std::norm((n * cosine - inside) / (n * cosine + inside))) /
           2;
  };
  EXPECT_EQ(metal.metalness, 1);
  EXPECT_NEAR(metal.base_color.g, fresnel(1), 1e-6);
  const double schlick = fresnel(1) + (1 - fresnel(1)) * std::pow(6.0 / 7, 5);
  EXPECT_NEAR(metal.specular_color.g * schlick, fresnel(1.0 / 7), 1e-6);
  EXPECT_THAT(parameters(R"(Material "conductor" "rgb reflectance" [.2 .5 .9])").base_color,
              is_color(0.2f, 0.5f, 0.9f));
}

TEST_F(PbrtMaterial, GlassAndLeaves) {
  const SurfaceParameters glass = parameters(R"(Material "dielectric" "float eta" 1.25)");
  EXPECT_EQ(std::tuple(glass.transmission_weight, glass.ior, glass.roughness, glass.thin_walled),
            std::tuple(1, 1.25f, 0, 0));
  EXPECT_EQ(glass.base_color, Rgb::gray(1));
  EXPECT_TRUE(parameters(R"(Material "thindielectric")").thin_walled);
  EXPECT_EQ(parameters(R"(Material "diffusetransmission" "float scale" 2)").diffuse_transmission,
            Rgb::gray(0.5f));
}

TEST_F(PbrtMaterial, AMixBlendsParameters) {
  const SurfaceParameters& mixed = parameters(R"(
      MakeNamedMaterial "a" "string type" "diffuse"
      MakeNamedMaterial "b" "string type" "conductor" "float roughness" 0.0625
      Material "mix" "string materials" ["a" "b"] "float amount" 0.25)");
  EXPECT_EQ(std::tuple(mixed.metalness, mixed.roughness), std::tuple(0.25f, 0.5f));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("scene.pbrt:4: Material \"mix\"")));
}

TEST_F(PbrtMaterial, NamesMayBeDefinedAfterTheirUse) {
  load_world(R"(Texture "early" "spectrum" "constant" "rgb value" [.1 .2 .3] NamedMaterial "m" )" +
             kTriangle + R"(
      MakeNamedMaterial "m" "string type" "diffuse" "texture reflectance" "late"
      Texture "late" "spectrum" "scale" "texture tex" "early" "float scale" 2)");
  EXPECT_THAT(only_mesh().mesh.material->parameters.base_color, is_color(0.2f, 0.4f, 0.6f));
}

TEST_F(PbrtMaterial, VRunsUpAnImage) {
  const std::string t = R"(Texture "t" "spectrum")" + image_;
  EXPECT_EQ(reflectance(t, {0.25f, 0.25f}), 0.5f);
  EXPECT_EQ(reflectance(t, {0.25f, 0.75f}), 0.125f);
  EXPECT_EQ(reflectance(t + R"("float uscale" 3 "float vdelta" 0.5)", {0.25f, 0.1f}), 0.25f);
  EXPECT_EQ(reflectance(t + R"("float scale" 0.5 "bool invert" true)", {0.25f, 0.25f}), 0.75f);
  EXPECT_EQ(reflectance(t + R"("float scale" 4)", {0.25f, 0.25f}), 1);
  EXPECT_THAT(only_mesh().mesh.uvs, ElementsAre(Vec2f{0, 0}, Vec2f{1, 0}, Vec2f{1, 1}));
}

TEST_F(PbrtMaterial, TextureGraphsAreFolded) {
  const std::string a = R"(Texture "a" "float")" + image_;
  EXPECT_EQ(reflectance(a + R"(Texture "t" "spectrum" "mix" "rgb tex1" [1 1 1] "rgb tex2" [.5 .5 .5]
                                       "texture amount" "a")",
                        {0.25f, 0.25f}),
            0.75f);
  EXPECT_EQ(
      reflectance(a + R"(Texture "t" "spectrum" "scale" "texture tex" "a" "texture scale" "a")",
                  {0.25f, 0.25f}),
      0.25f);
  const std::string checks = R"(Texture "t" "spectrum" "checkerboard" "float uscale" 10 )";
  EXPECT_EQ(reflectance(checks, {0.05f, 0.5f}), 1);
  EXPECT_EQ(reflectance(checks, {0.15f, 0.5f}), 0);
  EXPECT_EQ(reflectance(checks, {0.15f, -0.5f}), 1);
  EXPECT_THAT(warnings, ElementsAre());
  EXPECT_NEAR(reflectance(a + checks + R"("texture tex2" "a")", {0.35f, 0.25f}), 0.6f, 0.01f);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("resampled")));
}

TEST_F(PbrtMaterial, NumbersMayBeImages) {
  load_world(R"(Texture "a" "float")" + image_ + R"(
      Texture "low" "float" "scale" "texture tex" "a" "float scale" 0.01
      Material "conductor" "texture roughness" "a" "bool remaproughness" false
               "texture displacement" "low" )" +
             kTriangle + R"("texture alpha" "a")");
  EXPECT_EQ(look_up(TextureTarget::kRoughness, {0.75f, 0.75f}).color.r, 0.5f);
  EXPECT_EQ(binding(TextureTarget::kBump).strength, 0.01f);
  EXPECT_NEAR(look_up(TextureTarget::kAlpha, {0.75f, 0.75f}).alpha, 0.25f, 0.005f);
}

TEST_F(PbrtMaterial, AGammaIsOnlyForAFileOfIntegers) {
  const float half = 0.5f;
  write("a.pfm", "Pf\n1 1\n-1\n" + std::string(reinterpret_cast<const char*>(&half), sizeof half));
  parameters(R"(Texture "a" "spectrum" "imagemap" "string filename" "a.pfm"
      "string encoding" "gamma 2.2" Material "diffuse" "texture reflectance" "a")");
  EXPECT_EQ(look_up(TextureTarget::kBaseColor, {0.5f, 0.5f}).color.r, half);
}

TEST_F(PbrtMaterial, ANumberIsAnImagesAlphaUnlessThatIsAllOnes) {
  const auto roughness_of = [&](const std::string& file, const char* encoding = "linear") {
    write("a.image", file);
    parameters(fmt::format(
        R"(Texture "a" "float" "imagemap" "string filename" "a.image" "string encoding" "{}"
        Material "conductor" "texture roughness" "a" "bool remaproughness" false)",
        encoding));
    return square(look_up(TextureTarget::kRoughness, {0.5f, 0.5f}).color.r);
  };
  // Each file has one texel, whose colour is 0.2.
  const auto png = [](const std::vector<uint8_t>& texel) {
    std::string file;
    const auto append = [](void* to, void* bytes, int count) {
      static_cast<std::string*>(to)->append(static_cast<const char*>(bytes), count);
    };
    stbi_write_png_to_func(append, &file, 1, 1, static_cast<int>(texel.size()), texel.data(), 0);
    return file;
  };
  EXPECT_NEAR(roughness_of(png({51, 51, 51, 102})), 0.4f, 1e-5f);
  EXPECT_NEAR(roughness_of(png({51, 51, 51, 255})), 0.2f, 1e-5f);
  EXPECT_NEAR(roughness_of(png({51, 51, 51, 102}), "sRGB"), 0.13287f, 1e-4f);
  EXPECT_NEAR(roughness_of(png({51, 51, 51, 255}), "sRGB"), 0.03310f, 1e-4f);
  // pbrt reads no alpha from a grey PNG, or from a TGA.
  EXPECT_NEAR(roughness_of(png({51, 102})), 0.2f, 1e-5f);
  const std::string tga{0, 0, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1, 0, 32, 8, 51, 51, 51, 102};
  EXPECT_NEAR(roughness_of(tga), 0.2f, 1e-5f);
}

TEST_F(PbrtMaterial, APathThatGoesUpFromALinkIsAnotherImage) {
  write_image("library/a.pfm", {{0}});
  std::filesystem::create_directory(folder / "library/chair");
  std::filesystem::create_symlink("library/chair", folder / "chair");
  parameters(R"(Texture "a" "spectrum")" + image_ + R"(
      Texture "b" "spectrum" "imagemap" "string filename" "chair/../a.pfm"
      Material "diffusetransmission" "texture reflectance" "a" "texture transmittance" "b")");
  EXPECT_EQ(sink->textures.size(), 2);
}

TEST_F(PbrtMaterial, ImagesOfOneNameInTwoFoldersStayApart) {
  write_image("other/a.pfm", {{0}});
  parameters(R"(Texture "a" "spectrum")" + image_ + R"(
      Texture "b" "spectrum" "imagemap" "string filename" "other/a.pfm"
      Material "diffusetransmission" "texture reflectance" "a" "texture transmittance" "b")");
  EXPECT_EQ(sink->textures.size(), 2);
}

}  // namespace
}  // namespace ferry::testing
