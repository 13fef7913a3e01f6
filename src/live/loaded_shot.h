#pragma once

#include <set>

#include "base/error.h"
#include "render/shot_text.h"

namespace ferry {

// What a session needs of a scene that the farm holds.
struct LiveScene {
  std::string id;
  std::string name;  // These two are as in SubmitRequest.
  uint64_t source = 0;
  NameList objects;
  std::set<std::string> glowing;  // The objects that are known to glow.
};

// The text needs its source to be read with other options, and that has been set going.
struct SceneIsBeingRead : RefusedForNow {
  using RefusedForNow::RefusedForNow;
};

// What the text of a shot file means. Its scene is part of that, since a source file is read with
// the shot's shutter, and again when it is saved.
struct LoadedShot {
  Shot shot;
  // The blobs of the images that it brings.
  std::shared_ptr<const std::vector<Bytes>> files = std::make_shared<const std::vector<Bytes>>();
  std::shared_ptr<const LiveScene> scene = std::make_shared<const LiveScene>();
  std::vector<LightInFile> origins;  // These three are as in LaidShot.
  double frame = kBeforeAnyKey;
  UpAxis up_axis = UpAxis::kY;
};

}  // namespace ferry
