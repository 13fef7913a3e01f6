#pragma once

#include "bake/bake_options.h"
#include "base/system/resources.h"
#include "cli/options/farm_option.h"
#include "client/bake/reader_group.h"
#include "client/scene_outline.h"
#include "client/uploads.h"
#include "import/bake_files.h"

// Putting a scene on a farm, with progress bars.
namespace ferry {

struct PushOrder {
  std::filesystem::path path;  // A baked folder, or a source file.
  std::string name;            // If not its own.
  BakeOptions bake{memory_limit() / 2};
  ImportOptions import;
  ReaderPlace reader;
  // Such a push is left out if the farm holds the scene, and its name means no other. It does not
  // take a name that was given on purpose to a scene from another path.
  bool is_for_a_job = false;
  // May throw, so that a slip costs no upload. It may first be shown drafts, and then the real
  // ones.
  std::function<void(std::span<const NamedShot>)> check_shots = [](std::span<const NamedShot>) {};
  std::vector<std::string> muted_warnings;
  // Called if another frame of the source file may give another scene.
  std::function<void()> on_animated = [] {};
  // It is called before `check_shots`, and may throw as that may.
  std::function<void(const ProductsOfShots&)> on_products = [](const ProductsOfShots&) {};
};

// The name that the farm gives to what this client pushes under that one.
std::string full_name(const pb::FarmInfo& farm, const std::string& name);

// A farm of another version takes what it cannot read for damaged, so call this when it refuses a
// scene. It says so on standard error if that is the case.
void note_another_version(FarmClient& farm);

// A source file is baked on the farm, unless some part of it is too much for every worker. It says
// on standard error what was sent.
pb::SceneInfo push_from_disk(FarmClient& farm, const PushOrder& order);

// Pushes the scene of a job. Throws BadInput if the path is also the name of another scene on the
// farm. If the push does not get its name, the outline has the path as its name.
SceneOutline push_for_a_job(FarmClient& farm, const FarmOption& option, PushOrder order);

// A folder or file that is no scene does not hide the farm's scene of that name.
bool is_local_scene(const std::string& scene);
// Whether it starts with /, ./ or ../, and so is not meant as a name on a farm.
bool is_plainly_a_path(const std::string& scene);
// If the name has been removed, this finds the scene of the latest job that was submitted by it.
// The outline has the name in place of an id, so the farm takes a retry with it, and no new job.
std::optional<SceneOutline> find_by_removed_name(FarmClient& farm, const std::string& name);
// Throws NotOnTheFarm if it has none of that name or id.
SceneOutline find_on_farm(FarmClient& farm, const FarmOption& option, const std::string& scene);

// "harbor: 20.0 M triangles in 2000 regions, scene 0123..."
std::string describe_scene(const std::string& name, uint64_t triangles, size_t regions,
                           const std::string& id);

// Prints its description, and the warning below.
void announce_scene(const pb::SceneInfo& scene);
// If that is all the farm keeps.
void warn_of_one_copy(uint32_t copies, std::string_view what);

}  // namespace ferry
