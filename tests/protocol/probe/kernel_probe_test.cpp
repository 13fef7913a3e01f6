#include "protocol/probe/kernel_probe.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <set>

#include "protocol/probe/probe_scene.h"
#include "shading/material/parameter_table.h"

namespace ferry::testing {
namespace {

bool shows(const std::function<void(ProbeScene&)>& change) {
  static const uint64_t usual = bake_and_render(ProbeScene()).sums;
  ProbeScene scene;
  change(scene);
  return bake_and_render(scene).sums != usual;
}

TEST(KernelProbe, IsTheSameEachTime) {
  EXPECT_EQ(kernel_probe(), kernel_probe());
  EXPECT_FALSE(shows([](ProbeScene&) {}));
}

TEST(KernelProbe, EndsPathsInALightCache) {
  EXPECT_TRUE(bake_and_render(ProbeScene()).ends_paths_in_a_cache);
}

TEST(KernelProbe, NoticesTheLastBitOfAnyMaterialsColour) {
  const std::vector<Material> materials = ProbeScene().materials;
  for (size_t i = 0; i < materials.size(); ++i) {
    EXPECT_TRUE(shows([&](ProbeScene& scene) {
      Material& material = scene.materials[i];
      Rgb& color =
          material.extras.hair != 0 ? material.extras.hair_r_tint : material.parameters.base_color;
      for (int channel = 0; channel < 3; ++channel)
        color[channel] = std::nextafter(color[channel], 0.0f);
    })) << materials[i].name;
  }
}

TEST(KernelProbe, NoticesAFarPlaceMoveByLessThanAFloatsStep) {
  EXPECT_TRUE(shows([](ProbeScene& scene) { scene.far_place.y += 1e-4; }));
}

// Both records are made of four-byte words, with no padding.
template <typename Record>
void expect_every_word_to_show(Record Material::*record) {
  using Words = std::array<uint32_t, sizeof(Record) / 4>;
  const auto defaults = std::bit_cast<Words>(Record{});
  const std::vector<Material> materials = ProbeScene().materials;
  for (size_t word = 0; word < defaults.size(); ++word) {
    bool is_shown = false;
    for (size_t i = 0; i < materials.size() && !is_shown; ++i) {
      auto words = std::bit_cast<Words>(materials[i].*record);
      if (words[word] == defaults[word]) continue;
      words[word] = defaults[word];
      is_shown = shows(
          [&](ProbeScene& scene) { scene.materials[i].*record = std::bit_cast<Record>(words); });
    }
    EXPECT_TRUE(is_shown) << "word " << word;
  }
}

TEST(KernelProbe, ShowsEveryParameterOfTheMaterial) {
  expect_every_word_to_show(&Material::parameters);
  expect_every_word_to_show(&Material::extras);
}

TEST(KernelProbe, ShowsATextureOnEveryTarget) {
  const std::vector<Material> materials = ProbeScene().materials;
  std::set<TextureTarget> shown;
  for (size_t i = 0; i < materials.size(); ++i) {
    for (size_t j = 0; j < materials[i].bindings.size(); ++j) {
      if (shows(
              [&](ProbeScene& scene) { scene.materials[i].bindings[j].transform.offset.x = 0; })) {
        shown.insert(materials[i].bindings[j].target);
      }
    }
  }
  std::set<TextureTarget> all;
  for (int i = 0; i <= static_cast<int>(TextureTarget::kNetwork); ++i)
    all.insert(static_cast<TextureTarget>(i));
  for_each_parameter([&]<typename Row>(const Row& parameter) {
    if (!Row::kIsFlag && !parameter.rules.is_uniform) all.insert(parameter.rules.target);
  });
  EXPECT_EQ(shown, all);
}

TEST(KernelProbe, ShowsEveryFrameOfANormalMap) {
  for (const NormalFrame frame : {NormalFrame::kOfUvWithVDown, NormalFrame::kOfUvWithVUp}) {
    EXPECT_TRUE(shows([&](ProbeScene& scene) {
      for (Material& material : scene.materials) {
        for (TextureBinding& binding : material.bindings) {
          if (binding.normal_frame == frame) binding.normal_frame = NormalFrame::kOfImage;
        }
      }
    }));
  }
}

TEST(KernelProbe, ShowsEveryKindOfLight) {
  const std::vector<Light> lights = ProbeScene().shots.front().lights;
  const auto tint = [](auto& source) {
    Rgb* color = nullptr;
    if constexpr (requires { source.intensity; }) color = &source.intensity;
    if constexpr (requires { source.irradiance; }) color = &source.irradiance;
    if constexpr (requires { source.radiance; }) color = &source.radiance;
    (*color)[2] *= 1.00001f;
  };
  std::set<size_t> kinds;
  for (size_t i = 0; i < lights.size(); ++i) {
    kinds.insert(lights[i].source.index());
    EXPECT_TRUE(shows([&](ProbeScene& scene) {
      std::visit(tint, scene.shots.front().lights[i].source);
    })) << lights[i].name;
  }
  EXPECT_EQ(kinds.size(), std::variant_size_v<decltype(Light::source)>);
}

TEST(KernelProbe, ShowsFogMotionAndAbsorption) {
  EXPECT_TRUE(shows([](ProbeScene& scene) { scene.shots.back().fog.falloff += 1e-3; }));
  EXPECT_TRUE(shows([](ProbeScene& scene) { scene.shots.back().camera.motion.fov += 1e-3; }));
  EXPECT_TRUE(shows([](ProbeScene& scene) { scene.spin += 1e-2; }));
  EXPECT_TRUE(shows(
      [](ProbeScene& scene) { scene.shots.back().materials[0].transmission_depth = 1.001f; }));
}

TEST(KernelProbe, ShowsEveryCamerasFilter) {
  for (size_t i = 0; i < ProbeScene().shots.size(); ++i) {
    EXPECT_TRUE(shows([&](ProbeScene& scene) { scene.shots[i].filter.radius += 1e-3; })) << i;
  }
}

}  // namespace
}  // namespace ferry::testing
