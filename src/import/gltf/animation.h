#pragma once

#include <map>

#include "import/gltf/document.h"
#include "import/importer.h"

namespace ferry::gltf {

// The values that a file's animations give its nodes at one time.
//
// Exporters write an animation for each object, all meant to play together, or one for each of a
// character's actions. So all of them play, except any that moves something that an earlier one
// does.
class Animation {
 public:
  // Without a frame in the options, nothing moves.
  Animation(const Document& document, const ImportOptions& options, Warnings& warnings);

  // Of "translation", "rotation", "scale" or "weights". Null if that is not animated.
  const std::vector<double>* value(size_t node, std::string_view property) const;

 private:
  using Target = std::pair<size_t, std::string>;

  std::map<Target, std::vector<double>> values_;
};

}  // namespace ferry::gltf
