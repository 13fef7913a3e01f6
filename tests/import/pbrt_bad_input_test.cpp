#include <iterator>
#include <sstream>

#include "base/sampling/random.h"
#include "import/pbrt_fixture.h"

namespace ferry::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using PbrtBadInput = PbrtTest;

TEST_F(PbrtBadInput, NamesTheLineAndTheProblem) {
  write("loop.pbrt", R"(Include "./scene.pbrt")");
  const std::string mesh = R"(Shape "trianglemesh" "point3 P" [0 0 0 1 0 0 0 1 0] )";
  const std::pair<std::string, std::string> cases[] = {
      {"Teapot", "unknown directive"},
      {"Translate 1 nan 3", "finite number"},
      {"Translate 1 1e39 3", "finite number"},
      {"Translate 1 2", "cut short"},
      {"Rotate 10 0 0 0", "no axis"},
      {"LookAt 0 0 0 0 1 0 0 1 0", "LookAt"},
      {"Transform [1 0 0 1 0 1 0 0 0 0 1 0 0 0 0 1]", "projective"},
      {R"(Shape "sphere)", "closing quote"},
      {R"(Shape "sphere" "radius" 1)", "type and name"},
      {R"(Shape "sphere" "float radius" [1 2])", "needs 1 number"},
      {R"(Shape "sphere" "float radius" -1)", "negative"},
      {R"(Shape "cone")", "cannot read the shape \"cone\""},
      {R"(Shape "curve" "point3 P" [0 0 0 1 1 1 2 2 2])", "cannot have 3 points"},
      {R"(Shape "curve" "string type" "ribbon" "point3 P" [0 0 0 1 1 1 2 2 2 3 3 3])", "2 normals"},
      {R"(Shape "plymesh" "string filename" "gone.ply")", "gone.ply: cannot open"},
      {R"(Shape "trianglemesh" "point3 P" [0 0 0 1 0 0 0 1)", "cut short"},
      {R"(Shape "trianglemesh" "point3 P" [0 0 0 1 0 0 0 1])", "multiple of 3"},
      {R"(Shape "trianglemesh" "point3 P" [0 0 0 1 0 0 0 1 inf])", "finite number"},
      {mesh + R"("integer indices" [0 1 3])", "index 3 is out of range"},
      {mesh + R"("integer indices" [0 1 -1])", "vertex index"},
      {mesh + R"("normal N" [0 0 1])", "\"N\" is for 1 vertices"},
      {R"(Shape "loopsubdiv" "integer levels" 12 "point3 P" [0 0 0 1 0 0 0 1 0])", "--memory"},
      {"AttributeBegin", "no AttributeEnd"},
      {"AttributeEnd", "no AttributeBegin"},
      {R"(ObjectBegin "a" AttributeEnd)", "does not match"},
      {R"(ObjectBegin "a" ObjectEnd ObjectBegin "a" ObjectEnd)", "already defined"},
      {R"(ObjectBegin "a" ObjectInstance "a" ObjectEnd)", "cannot hold an instance"},
      {R"(ObjectInstance "a")", "object \"a\" is not defined"},
      {R"(NamedMaterial "a" )" + mesh, "material \"a\" is not defined"},
      {mesh + R"("texture alpha" "a")", "texture \"a\" is not defined"},
      {R"(Texture "a" "float" "scale" "texture tex" "a" )" + mesh + R"("texture alpha" "a")",
       "made from itself"},
      {R"(Texture "a" "float" "imagemap" "string filename" "scene.pbrt" )" + mesh +
           R"("texture alpha" "a")",
       "is not a"},
      {R"(MakeNamedMaterial "a" "string type" "mix" "string materials" ["a" "a"] NamedMaterial "a" )" +
           mesh,
       "made from itself"},
      {R"(LightSource "point" "spectrum I" [500 1 400 1])", "must rise"},
      {R"(AreaLightSource "diffuse" Translate 1e30 0 0 Shape "disk")", "center"},
      {R"(LightSource "torch")", "unknown light"},
      {R"(Camera "perspective")", "before WorldBegin"},
      {R"(Include "gone.pbrt")", "gone.pbrt: cannot open"},
      {R"(Include ".")", "not a file"}};
  for (const auto& [text, problem] : cases) {
    EXPECT_THAT(error_of("WorldBegin\n# comment\n" + text),
                AllOf(HasSubstr("scene.pbrt:3: "), HasSubstr(problem)))
        << text;
  }
  EXPECT_THAT(error_of(R"(Include "loop.pbrt")"), HasSubstr("loop.pbrt:1: include loop"));
  EXPECT_THAT(error_of(R"(Film "rgb" "integer xresolution" 1e9 WorldBegin)"),
              HasSubstr("scene.pbrt:1: \"xresolution\""));
  EXPECT_THAT(error_of(""), HasSubstr("no WorldBegin"));
}

TEST_F(PbrtBadInput, ShuffledWordsAreReadOrRefused) {
  write_image("a.pfm", {{0.5f}});
  std::istringstream source(R"(
      LookAt 1 2 3 0 0 0 0 1 0 Camera "perspective" "float|fov" 30 "float|screenwindow" [ -1 1 -1 1 ]
      Film "rgb" "float|cropwindow" [ 0 1 0 0.5 ] Sampler "halton" "integer|seed" -4 WorldBegin
      LightSource "infinite" "string|filename" "a.pfm" "float|illuminance" 1e20
      LightSource "spot" "blackbody|I" 3000 Attribute "shape" "float|phimax" 90
      Texture "a" "float" "imagemap" "string|filename" "a.pfm" "float|uscale" 1e-30
      Texture "b" "spectrum" "checkerboard" "texture|tex1" "a"
      MakeNamedMaterial "m" "string|type" "coatedconductor" "texture|reflectance" "b"
      ObjectBegin "o" NamedMaterial "m" Shape "disk" "texture|alpha" "a" ObjectEnd
      AttributeBegin AreaLightSource "diffuse" "float|power" 2 Scale 1 2 3 Shape "cylinder"
      Shape "loopsubdiv" "integer|levels" 1 "point3|P" [ 0 0 0 1 0 0 0 1 0 1 1 1 ]
      "integer|indices" [ 0 1 2 1 3 2 ] AttributeEnd ObjectInstance "o")");
  const std::vector<std::string> words(std::istream_iterator<std::string>(source), {});
  Random random(1);
  int accepted = 0;
  constexpr int kTries = 1500;
  for (int i = 0; i < kTries; ++i) {
    std::vector<std::string> changed = words;
    for (int edits = i % 3; edits > 0; --edits) {
      const std::string& other = words[random.below(words.size())];
      changed[random.below(words.size())] = other;
    }
    std::string text;
    for (const std::string& word : changed) text += word + "\n";
    std::ranges::replace(text, '|', ' ');
    const std::string error = error_of(text);
    accepted += error == "no error";
    if (error != "no error") {
      ASSERT_THAT(error, HasSubstr("scene.pbrt:"));
    }
  }
  EXPECT_GT(accepted, kTries / 3);
}

}  // namespace
}  // namespace ferry::testing
