#pragma once

#include "cli/farm_option.h"
#include "client/scene_outline.h"
#include "client/uploads.h"

// Putting a scene on a farm, with a progress bar.
namespace ferry {

struct PushedScene {
  pb::SceneInfo scene;
  UploadProgress sent;
};

PushedScene push_with_progress(FarmClient& farm, const SceneFolder& folder,
                               const std::string& name);

// A folder or file that is no scene does not hide the farm's scene of that name.
bool is_local_scene(const std::string& scene);
// Throws BadInput if it has none of that name or id.
SceneOutline find_on_farm(FarmClient& farm, const FarmOption& option, const std::string& scene);

// "harbor: 20.0 M triangles in 2000 regions, scene 0123..."
std::string describe_scene(const std::string& name, uint64_t triangles, size_t regions,
                           const std::string& id);
std::string describe_sent(const UploadProgress& sent);

// Prints its description, and the warning below.
void announce_scene(const pb::SceneInfo& scene);
// If that is all the farm keeps.
void warn_of_one_copy(uint32_t copies, std::string_view what);

}  // namespace ferry
