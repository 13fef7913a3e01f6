#pragma once

#include <nlohmann/json.hpp>
#include "import/importer.h"

namespace ferry::usd {

struct LayerOrder {
  std::filesystem::path stage;
  ImportOptions import;
  // The stage's own shot and the one to write, as `as_for_a_stage` gives them. The second names its
  // own images by their whole paths.
  nlohmann::json own;
  nlohmann::json wanted;
  std::string exact_values;
};

// Returns the text of a layer over the stage, whose paths start from the folder of `place`. The
// layer has as much of the shot as USD can say. Throws BadInput.
std::string write_layer(const LayerOrder& order, const std::filesystem::path& place);

}  // namespace ferry::usd
