#pragma once

#include <functional>
#include <limits>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "shading/shot/shot.h"

namespace ferry {

inline constexpr size_t kMaxShotBytes = size_t{512} << 20;
inline constexpr size_t kMaxShotText = 4096;  // Bytes in a name or a path.

// The frame of a still that has no time. It is taken at the first key that its text has.
inline constexpr double kBeforeAnyKey = std::numeric_limits<int>::min();

// Gives the scene's shot of that name, or throws BadInput.
using ShotFinder = std::function<Shot(const std::string& name)>;

// What a shot's text does not say itself.
struct ShotExtras {
  std::optional<bool> has_vectors;  // Whether its `aovs` will be replaced by some with `motion`.
  // Changes to some of the lights that it lists, by their places, as `lights` by name has them.
  std::map<size_t, std::string> light_changes;
  // Whether its lists already have all that they are to keep of the shot below, as a print's do.
  bool has_whole_lists = false;
  std::string lists;  // A JSON object, whose lists stand in for those of the text.
  // These two are for one of several texts that are laid in turn, which all have one `shutter`.
  std::optional<double> shutter;
  bool is_over_a_text = false;
};

// Whatever the text leaves out is taken from the shot that it names as its "base", or else from
// `defaults`. A list of lights replaces the whole list, and the others are added to (laid_lists.h).
// The defaults of its lights follow the `up_axis` of `defaults`.
// Throws BadInput with `source` and the place: a line and column, or a path such as
// lights[3].radius. Unknown keys are errors. The result has passed `check_shot`. Values may have
// keys (keyframes.h) only if a frame is given.
Shot parse_shot(std::string_view json, const std::string& source, const Shot& defaults = {},
                std::optional<double> frame = {}, const ShotFinder& find_base = {},
                const ShotExtras& extras = {});

// Reads a job's bare shot, which any version of Ferry may have recorded, in order to develop its
// tiles. Unknown keys are passed over, and only the shape of the film is checked. Throws BadInput.
Shot parse_recorded_shot(std::string_view json, const std::string& source);

// Complete and exact: parsing it gives back the same numbers, and equal shots give equal text.
std::string shot_to_json(const Shot& shot);
// Also says that there is no fog or no motion, so that a scene's own does not show through.
std::string shot_to_file_text(const Shot& shot);
// Leaves out some of the record's own keys. It is a shot, a light, or a setting of emitters or
// groups.
template <typename Record>
std::string to_json_without(const Record& record, std::span<const std::string_view> keys);
std::string camera_to_json(const CameraSettings& camera);
std::string light_to_json(const Light& light);

// Throws BadInput, saying which value is wrong and what it may be, unless the shot can be rendered.
void check_shot(const Shot& shot, const std::string& source);
// Whether that check would pass the light.
bool is_sound(const Light& light);
// The part of that check which is about the image's layers.
void check_layers(const Shot& shot, const std::string& source);

// "albedo,normal". Throws BadInput.
Aovs parse_aovs(std::string_view names);

}  // namespace ferry
