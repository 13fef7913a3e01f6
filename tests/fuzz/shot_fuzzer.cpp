// Any shot is refused, or can be written, read back the same, and traced.

#include "base/error.h"
#include "fuzz/fuzzer.h"
#include "fuzz/specimen.h"
#include "protocol/probe/probe_scene.h"
#include "shading/shot/shot_json.h"

namespace ferry::fuzz {
namespace {

// So that a refusal is a finding.
Shot parse_own(const std::string& json) noexcept { return parse_shot(json, "Ferry's own"); }

// An input that does not list its own lights may change these, by names and patterns.
constexpr const char* kShotBelow = R"({"lights": [
    {"type": "environment", "name": "/sky"},
    {"type": "point", "name": "/rig/key", "position": [0, 9, 0], "intensity": 9},
    {"type": "distant", "name": "/rig/rim*", "irradiance": 1}]})";

void attempt(ByteView input) {
  const Shot shot = parse_shot(text_of(input), "the shot", parse_own(kShotBelow), 3);
  const std::string json = shot_to_json(shot);
  FERRY_ASSERT(shot_to_json(parse_own(json)) == json);
  // Half of all shots are of the wide scene.
  const Specimen& scene =
      input.size() % 2 == 0 ? probe_specimens().front() : probe_specimens().back();
  Specimen{scene.blobs, scene.index, shot}.trace();
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> all{
      copy_of(R"({"spp": 2, "aovs": ["depth", "a=closest_rest"], "crop": null})"),
      copy_of(
          R"({"aovs": ["cryptomatte", "light_groups", "closest_depth"], "materials": [{"name": "metal", "ior": 2}],
          "camera": {"position": {"keys": {"2": [0, 9, 3], "4": [1, 9, 3]}}}})")};
  all.push_back(copy_of(R"({"lights": {"*": null, "/rig/k?y": {"exposure": 1}, "/rig/rim\\*": {},
      "/rig": {"group": "rig"}}, "materials": [{"name": "m*t?l", "roughness": 1}],
      "objects": [{"name": "*a*", "holdout": true}]})"));
  all.push_back(copy_of(shot_to_json(sound_specimen().shot)));
  for (Shot shot : ProbeScene().shots) {
    all.push_back(copy_of(shot_to_json(shot)));
    shot.groups.clear();  // A lone light is not in them all.
    for (const Light& light : std::exchange(shot.lights, {})) {
      shot.lights = {light};
      all.push_back(copy_of(shot_to_json(shot)));
    }
  }
  return all;
}

}  // namespace

const Target kTarget{attempt, seeds, mutate_number};

}  // namespace ferry::fuzz
