#include "import/pbrt_fixture.h"

namespace ferry::testing {
namespace {

using ::testing::HasSubstr;

using PbrtUnsupported = PbrtTest;

const std::string kFog = R"(MakeNamedMedium "fog" "string type" "homogeneous" )";
const std::string kMoves = "ActiveTransform EndTime Translate 1 0 0 ActiveTransform All ";
const std::string kTwoMaterials = R"(MakeNamedMaterial "a" "string type" "diffuse"
    MakeNamedMaterial "b" "string type" "measured" MakeNamedMaterial "c" "string type" "conductor"
    MakeNamedMaterial "d" "string type" "diffuse" "rgb reflectance" [1 0 0] )";

std::string textured(const std::string& texture) {
  return R"(Texture "t" "spectrum" )" + texture +
         R"( Material "diffuse" "texture reflectance" "t" )";
}

TEST_F(PbrtUnsupported, WhatChangesAShapeOrALightIsCountedByKind) {
  write_image("a.pfm", {{1}});
  const std::string image = R"("imagemap" "string filename" "a.pfm" )";
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {textured(R"("imagemap" "string filename" "gone.png")"), "missing-files=1"},
           {textured(R"("imagemap" "string filename" "gone.<UDIM>.png" "string wrap" "clamp")"),
            "missing-files=1"},
           {R"(Material "diffuse" "string normalmap" "gone.png")", "missing-files=1"},
           {R"(LightSource "infinite" "string filename" "gone.exr")", "missing-files=1"},
           {R"(AreaLightSource "diffuse" "string filename" "gone.exr")", "missing-files=1"},
           {textured(R"("ptex" "string filename" "a.ptx")"), "ptex=1"},
           {textured(R"("marble")"), "textures=1"},
           {textured(image + R"("string wrap" "black")"), "textures=1"},
           {textured(image + R"("string filter" "point")"), "textures=1"},
           {textured(image + R"("string mapping" "spherical")"), "textures=1"},
           {R"(Material "dielectric" "spectrum eta" "glass-F11")", "spectral=1"},
           {R"(Material "dielectric" "spectrum eta" [300 1.6 800 1.4])", "spectral=1"},
           {R"(Material "subsurface" "string name" "Espresso")", "subsurface=1"},
           {R"(Material "measured")", "materials=1"},
           {R"(Material "diffuse" "rgb Kd" [1 0 0])", "materials=1"},
           {R"(Material "coateddiffuse" "rgb albedo" [1 0 0])", "materials=1"},
           {kTwoMaterials + R"(Material "mix" "string materials" ["a" "c"])", "materials=1"},
           {kFog + R"(MediumInterface "fog" "")", "volumes=1"},
           {R"(LightSource "projection" "string filename" "a.pfm")", "lights=1"},
           {R"(LightSource "infinite" "point3 portal" [0 0 0 1 0 0 1 1 0 0 1 0])", "lights=1"},
           {R"(AreaLightSource "diffuse" "float power" 1 Shape "trianglemesh"
               "point3 P" [0 0 0 1 0 0 0 1 0 9 9 0] "integer indices" [0 1 2 1 3 2])",
            "lights=1"},
           {R"(ObjectBegin "a" AreaLightSource "diffuse" Shape "disk" "float alpha" 0 ObjectEnd)",
            "visibility=1"},
           {R"(Shape "bilinearmesh" "point3 P" [0 0 0 1 0 0 0 1 0 1 1 1])", "geometry=1"},
           {R"(Material "conductor" "float uroughness" 0.5 )" + kTriangle +
                R"("vector3 S" [0 1 0 0 1 0 0 1 0])",
            "primvars=1"},
           {R"(ColorSpace "rec2020" Material "diffuse" "rgb reflectance" [0 1 0])",
            "color-spaces=1"}}) {
    load_world(text + " " + kTriangle);
    EXPECT_EQ(unsupported, expected) << text;
  }
}

TEST_F(PbrtUnsupported, SoIsWhatChangesTheWholePicture) {
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {R"(Camera "spherical")", "camera=1"},
           {kFog + R"(MediumInterface "" "fog" Camera "perspective")", "volumes=1"},
           {R"(Film "spectral")", "spectral=1"},
           {R"(Film "rgb" "float whitebalance" 3000)", "color-spaces=1"},
           {R"(Film "rgb" "float maxcomponentvalue" 2)", "outputs=1"},
           {R"(Integrator "ambientocclusion")", "outputs=1"},
           {R"(Option "bool disablepixeljitter" true)", "outputs=1"},
           {R"(Option "bool forcediffuse" true)", "materials=1"}}) {
    load(text + " WorldBegin");
    EXPECT_EQ(unsupported, expected) << text;
  }
}

TEST_F(PbrtUnsupported, WhatHasNoEffectIsNoError) {
  for (const std::string& text : std::vector<std::string>{
           kFog + "WorldBegin", R"(WorldBegin Material "interface")",
           R"(Integrator "path" )" + kFog + R"(WorldBegin MediumInterface "fog" "")",
           R"(WorldBegin Material "measured" Material "diffuse")",
           R"(WorldBegin Texture "t" "float" "imagemap" "string filename" "gone.png")",
           "WorldBegin ActiveTransform StartTime Scale 2 2 2 ActiveTransform EndTime Scale 2 2 2",
           "WorldBegin AttributeBegin " + kMoves + kTriangle + " AttributeEnd",
           R"(WorldBegin Material "dielectric" "spectrum eta" [300 1.5 800 1.5])",
           R"(WorldBegin Material "thindielectric" "spectrum eta" "glass-F11")",
           "WorldBegin " + kTwoMaterials + R"(Material "mix" "string materials" ["a" "d"])",
           "WorldBegin " + kTwoMaterials +
               R"(Material "mix" "string materials" ["b" "c"] "float amount" 1)",
           R"(Film "rgb" "float whitebalance" 0 Integrator "bdpt" Sampler "halton" "float x" 1
              Option "bool wavefront" true WorldBegin LightSource "point" "integer nsamples" 4)"}) {
    load(text + " " + kTriangle);
    EXPECT_EQ(unsupported, "") << text;
  }
}

// The values are those of (0.6, 0.2, 0.1) in Rec. 709, by the standards' primaries.
TEST_F(PbrtUnsupported, AColourIsInTheSpaceOfItsOwnStatement) {
  load(R"(ColorSpace "aces2065-1" WorldBegin
          LightSource "point" "rgb I" [0.3581 0.2262 0.1200]
          AttributeBegin
            ColorSpace "rec2020" LightSource "point" "rgb I" [0.4466 0.2265 0.1170]
            ColorSpace "dci-p3" Attribute "light" "rgb I" [0.5290 0.2133 0.1158]
            ColorSpace "srgb" LightSource "point"
            LightSource "point" "rgb I" [0.6 0.2 0.1]
          AttributeEnd
          MakeNamedMaterial "m" "string type" "diffuse" "rgb reflectance" [0.3581 0.2262 0.1200]
          ColorSpace "srgb" NamedMaterial "m" )" +
       kTriangle);
  for (size_t i = 0; i < 4; ++i)
    EXPECT_THAT(light<PointLight>(i).intensity, is_color(0.6f, 0.2f, 0.1f, 1e-3f)) << i;
  EXPECT_THAT(only_mesh().mesh.material->parameters.base_color, is_color(0.6f, 0.2f, 0.1f, 1e-3f));
  EXPECT_EQ(unsupported, "");
  EXPECT_THAT(error_of(R"(ColorSpace "xyz" WorldBegin)"), HasSubstr("unknown colour space"));
}

TEST_F(PbrtUnsupported, EveryKindOfLineEndEndsACommentAndCountsOnce) {
  for (const char* end : {"\n", "\r\n", "\r"}) {
    const std::string text =
        fmt::format("# A note{0}WorldBegin # Another{0}{0}{1}", end, kTriangle);
    load(text);
    EXPECT_EQ(sink->meshes.size(), 1);
    EXPECT_THAT(error_of(text + end + "Nonsense"), HasSubstr("scene.pbrt:5: "));
  }
}

}  // namespace
}  // namespace ferry::testing
