#pragma once

#include "client/scene_outline.h"
#include "live/preview/job_chain.h"

namespace ferry {

// What the camera sees at one pixel, in the shot's coordinates.
struct Pick {
  Vec3d position;
  Vec3d normal;        // It faces the camera.
  std::string object;  // Its name, or its Cryptomatte id if the scene's list of names lacks it.
  bool is_emitter;     // It glows there as it was baked, and has a name to go by.
};

// Finds what is under the pointer with a job of a single ray, so that the pictures need no extra
// layers, and the answer is as exact over a coarse picture as over a fine one.
class Picker {
 public:
  Picker(FarmClient& farm, pb::SubmitRequest order) : farm_(farm), chain_(farm, std::move(order)) {}

  // Nothing where the camera sees the sky. The shot's own lights are looked through. Throws
  // RefusedForNow if the farm takes many seconds, or while another pick is under way.
  std::optional<Pick> pick(const LoadedShot& shot, uint32_t x, uint32_t y);

 private:
  FarmClient& farm_;
  JobChain chain_;
  std::mutex mutex_;
};

}  // namespace ferry
