#pragma once

#include "live/glowing_objects.h"
#include "live/shot_file/light_ids.h"
#include "live/shot_file/working_copy.h"

namespace ferry {

// What the page needs of a shot in order to set its controls: the size, the camera, and each group
// with its gain, its tint and the first few of its lights, and of the `glowing` objects, whose
// labels have `sought`. It stays small however many lights there are.
nlohmann::json summarize_shot(const Shot& shot, const WorkingCopy& copy, const LightIds& ids,
                              const std::set<std::string>& glowing, const std::string& sought);

}  // namespace ferry
