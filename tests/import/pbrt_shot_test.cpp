#include "import/pbrt/world_builder.h"
#include "import/pbrt_fixture.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using PbrtShot = PbrtTest;

TEST_F(PbrtShot, HasTheFormatsDefaults) {
  load("WorldBegin");
  EXPECT_FALSE(has_camera);
  load(R"(Camera "perspective" WorldBegin)");
  EXPECT_TRUE(has_camera);
  EXPECT_EQ(std::tuple(shot.width, shot.height, shot.samples, shot.bounces),
            std::tuple(1280, 720, 16, 5));
  EXPECT_EQ(shot.camera.fov, 90);
  EXPECT_EQ(shot.camera.fov_axis, CameraSettings::FovAxis::kShorter);
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(PbrtShot, ReadsTheOptions) {
  load(
      R"(Camera "perspective" "float lensradius" 0.1 "float focaldistance" 4 "float shutterclose" .5
          Film "rgb" "integer xresolution" 100 "integer yresolution" [50] "float iso" 400
               "float cropwindow" [0.1 0.555 0 1]
          Sampler "stratified" "integer xsamples" 3 "integer ysamples" 5 "integer seed" 9
          PixelFilter "box" Integrator "volpath" "integer maxdepth" 12 WorldBegin)");
  EXPECT_EQ(shot.crop, (PixelRect{10, 0, 56, 50}));
  EXPECT_EQ(std::tuple(shot.samples, shot.seed, shot.bounces), std::tuple(15, 9, 12));
  EXPECT_EQ(std::tuple(shot.camera.exposure, shot.camera.lens_radius, shot.camera.focus_distance),
            std::tuple(2, 0.1, 4));
  EXPECT_EQ(std::tuple(shot.filter.shape, shot.filter.radius),
            std::tuple(PixelFilter::Shape::kBox, 0.5));
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(PbrtShot, TheCameraIsLeftHandedUnlessFlipped) {
  const std::string camera = R"(LookAt 1 2 3  1 2 -7  0 1 0 Camera "perspective" WorldBegin)";
  load(camera);
  EXPECT_THAT(shot.camera.position, is_at(1, 2, 3));
  EXPECT_THAT(normalize(shot.camera.look_at - shot.camera.position), is_at(0, 0, -1));
  EXPECT_THAT(shot.camera.up, is_at(0, 1, 0));
  EXPECT_TRUE(shot.camera.mirrored);
  load("Scale -1 1 1 " + camera);
  EXPECT_FALSE(shot.camera.mirrored);
}

TEST_F(PbrtShot, TheScreenWindowSetsTheView) {
  const std::string tall = R"( Film "rgb" "integer xresolution" 50 "integer yresolution" 100 )";
  load(R"(Scale 0.5 0.5 0.5 Camera "orthographic")" + tall + "WorldBegin");
  EXPECT_DOUBLE_EQ(shot.camera.orthographic_height, 8);
  load(R"(Camera "perspective" "float screenwindow" [-0.5 0.5 -1 1])" + tall + "WorldBegin");
  EXPECT_NEAR(std::tan(radians(shot.camera.fov / 2)), 0.5, 1e-9);
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(PbrtShot, TheScreenWindowShiftsAndStretchesThePicture) {
  const std::string film =
      R"( Film "rgb" "integer xresolution" 9 "integer yresolution" 9 WorldBegin)";
  load(R"(Camera "perspective" "float screenwindow" [0 4 -1.5 0.5])" + film);
  EXPECT_EQ(std::tuple(shot.camera.pixel_aspect, shot.camera.fov), std::tuple(2, 90));
  EXPECT_THAT(shot.camera.shift, ElementsAre(1, -0.25));
  EXPECT_THAT(warnings, ElementsAre());
  load(R"(Camera "orthographic" "float screenwindow" [1 0 4 0])" + film);
  EXPECT_EQ(std::tuple(shot.camera.pixel_aspect, shot.camera.orthographic_height),
            std::tuple(0.25, 4));
  EXPECT_THAT(shot.camera.shift, ElementsAre(-0.125, -0.5));
  load(R"(Camera "perspective" "float frameaspectratio" 0.5)" + film);
  EXPECT_EQ(std::tuple(shot.camera.pixel_aspect, shot.camera.fov), std::tuple(0.5, 90));
  load(R"(Scale 0.5 1 1 Camera "perspective")" + film);
  EXPECT_EQ(std::tuple(shot.camera.pixel_aspect, shot.camera.fov), std::tuple(2, 90));
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(PbrtShot, ALensThatIsStretchedIsWarnedOf) {
  load(R"(Scale 2 1 1 Camera "perspective" "float lensradius" 0.1 WorldBegin)");
  EXPECT_THAT(warnings, ElementsAre(::testing::HasSubstr("stretches")));
}

TEST_F(PbrtShot, APortalIsWarnedOf) {
  load_world(R"(LightSource "infinite" "point3 portal" [0 0 1  0 1 1  1 1 1  1 0 1])");
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("\"portal\" is ignored")));
}

TEST_F(PbrtShot, ACameraThatIsShearedIsWarnedOf) {
  load(R"(Transform [1 0 0 0  0 1 0 0  0.5 0 1 0  0 0 0 1] Camera "perspective" WorldBegin)");
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("shears")));
}

TEST_F(PbrtShot, AScreenWindowThatRunsBackwardFlipsThePicture) {
  const auto flips = [&](const std::string& window) {
    load(R"(Film "rgb" "integer xresolution" 9 "integer yresolution" 9
            Camera "perspective" "float screenwindow" [)" +
         window + "] WorldBegin");
    EXPECT_THAT(warnings, ElementsAre());
    return std::pair(shot.camera.up.y, shot.camera.mirrored);
  };
  EXPECT_EQ(flips("-1 1 -1 1"), std::pair(1.0, true));
  EXPECT_EQ(flips("1 -1 -1 1"), std::pair(1.0, false));
  EXPECT_EQ(flips("-1 1 1 -1"), std::pair(-1.0, false));
  EXPECT_EQ(flips("1 -1 1 -1"), std::pair(-1.0, true));
}

TEST_F(PbrtShot, LampsTakeScaleAndPower) {
  load_world(R"(Translate 0 0 1
      LightSource "point" "rgb I" [1 2 3] "float scale" 2 "point3 from" [1 0 0]
      LightSource "point" "float power" 100
      LightSource "spot" "point3 to" [2 0 0] "float coneangle" 90 "float conedeltaangle" 30
                  "float power" 3
      LightSource "distant" "point3 from" [0 5 0] "point3 to" [0 0 0] "float illuminance" 7
      LightSource "infinite" "float illuminance" 3.14159265)");
  EXPECT_THAT(light<PointLight>(0).position, is_at(1, 0, 1));
  EXPECT_THAT(light<PointLight>(0).intensity, is_color(2, 4, 6));
  EXPECT_FLOAT_EQ(light<PointLight>(1).intensity.g, 25 / kPi);
  EXPECT_THAT(light<SpotLight>(2).direction, is_at(1, 0, 0));
  EXPECT_EQ(light<SpotLight>(2).inner_angle, 60);
  EXPECT_FLOAT_EQ(light<SpotLight>(2).intensity.g, 2 / kPi);
  EXPECT_THAT(light<DistantLight>(3).direction, is_at(0, -1, 0));
  EXPECT_THAT(light<DistantLight>(3).irradiance, is_color(7, 7, 7));
  EXPECT_THAT(light<EnvironmentLight>(4).radiance, is_color(1, 1, 1));
}

TEST_F(PbrtShot, SpectraHaveALuminanceOfOne) {
  write("flat.spd", "# nm value\n300 40\n900 40\n");
  load_world(R"(LightSource "point" "blackbody I" 2856 LightSource "point" "spectrum I" "stdillum-A"
                LightSource "point" "spectrum I" [300 5 900 5]
                LightSource "point" "spectrum I" "flat.spd")");
  // The published colours of illuminants A and E.
  for (const int i : {0, 1}) {
    EXPECT_THAT(light<PointLight>(i).intensity, is_color(1.845f, 0.826f, 0.233f, 0.02f));
    EXPECT_THAT(light<PointLight>(i + 2).intensity, is_color(1.205f, 0.948f, 0.909f, 0.01f));
  }
}

TEST_F(PbrtShot, AnEnvironmentImageIsEqualArea) {
  write_image("sky.pfm", {{1, 2}, {3, 4}});
  load_world(R"(Rotate -90 1 0 0 LightSource "infinite" "string filename" "sky.pfm")");
  const auto& sky = light<EnvironmentLight>();
  EXPECT_EQ(sky.image, "image 0");
  EXPECT_EQ(sky.mapping, EnvironmentLight::Mapping::kEqualArea);
  EXPECT_THAT(sky.to_world.z, is_at(0, 1, 0));
  EXPECT_EQ(sink->shot_images.at(0).at(1, 0).color.r, 2);
}

TEST_F(PbrtShot, SimpleAreaLightsJoinTheShot) {
  load_world(R"(AreaLightSource "diffuse" "rgb L" [1 2 3] Translate 1 0 0 Scale 2 2 -2
                Shape "sphere" "float radius" 3 Shape "disk" "float height" 1 )" +
             kTriangle);
  EXPECT_TRUE(sink->meshes.empty());
  EXPECT_THAT(light<AreaLight>().radiance, is_color(1, 2, 3));
  EXPECT_THAT(light<AreaLight>().reflectance, is_color(0.5, 0.5, 0.5));
  EXPECT_EQ(std::get<SphereShape>(light<AreaLight>(0).shape).radius, 6);
  const auto& disk = std::get<DiskShape>(light<AreaLight>(1).shape);
  EXPECT_THAT(disk.center, is_at(1, 0, -2));
  EXPECT_THAT(disk.normal, is_at(0, 0, -1));
  const auto& mesh = std::get<MeshShape>(light<AreaLight>(2).shape);
  const auto corner = [&](int i) { return mesh.positions[mesh.triangles[0][i]]; };
  EXPECT_THAT(cross(corner(1) - corner(0), corner(2) - corner(0)), is_at(0, 0, -4));
}

TEST_F(PbrtShot, PowerIsSpreadOverTheArea) {
  load_world(R"(AreaLightSource "diffuse" "float power" 8 "bool twosided" true
                Shape "disk" "float radius" 2 )" +
             kTriangle);
  EXPECT_TRUE(light<AreaLight>(0).two_sided);
  EXPECT_FLOAT_EQ(light<AreaLight>(0).radiance.g, 1 / (kPi * kPi));
  EXPECT_FLOAT_EQ(light<AreaLight>(1).radiance.g, 8 / kPi);
}

TEST_F(PbrtShot, OtherAreaLightsAreBaked) {
  const std::string emitter = R"(AreaLightSource "diffuse" "rgb L" [1 2 3] )";
  load_world(emitter + R"(Material "conductor" )" + kTriangle);
  EXPECT_TRUE(shot.lights.empty());
  EXPECT_THAT(only_mesh().mesh.material->parameters.emission, is_color(1, 2, 3));

  std::string text = emitter;
  for (uint64_t i = 0; i <= pbrt::WorldBuilder::kMaxShotTriangles; ++i) text += kTriangle;
  load_world(text);
  EXPECT_EQ(shot.lights.size(), pbrt::WorldBuilder::kMaxShotTriangles);
  EXPECT_THAT(only_mesh().mesh.material->parameters.emission, is_color(1, 2, 3));
}

TEST_F(PbrtShot, WhatIsApproximatedIsSaidOnce) {
  load(R"(Integrator "bdpt"
          WorldBegin
          Material "measured" Shape "disk"
          Material "measured" Shape "disk" "float typo" 1
          Shape "disk" "float typo" 1)");
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("scene.pbrt:1: Integrator \"bdpt\""),
                                    HasSubstr("scene.pbrt:4, 5: Shape \"disk\": \"typo\""),
                                    HasSubstr("scene.pbrt:3, 4: Material \"measured\"")));
  EXPECT_EQ(unsupported, "geometry=2,materials=2");
}

}  // namespace
}  // namespace ferry::testing
