#pragma once

#include <map>
#include <set>

#include "import/gltf/document.h"
#include "import/importer.h"

namespace ferry::gltf {

// The values that a file's animations give its properties at one time.
//
// Exporters write an animation for each object, all meant to play together, or one for each of a
// character's actions. So all of them play, except any that moves something that an earlier one
// does.
class Animation {
 public:
  using Values = std::map<std::string, std::vector<double>>;  // By their JSON pointers.
  static constexpr std::string_view kVisible = "extensions/KHR_node_visibility/visible";

  // Without a frame in the options, nothing moves.
  Animation(const Document& document, const ImportOptions& options, Warnings& warnings);

  // Of "translation", "rotation", "scale", "weights" or kVisible. Null if that is not animated.
  const std::vector<double>* value(size_t node, std::string_view property) const;
  bool plays(const std::string& pointer) const { return values_.contains(pointer); }
  // Those of materials, cameras and lights, which the document is to take in place of its own.
  Values looks() const;
  bool hides_nodes() const;
  // Whether some key of its kVisible is true.
  bool ever_shows(size_t node) const;
  struct Peak {
    double value;
    double frame;  // The first that has it.
    double least;
  };
  // The greatest number that any key gives that value of a material, or a node's kVisible, if it is
  // animated. For a node's scale it is the greatest area.
  std::optional<Peak> peak(const std::string& pointer) const;
  // Whether some key of its scale has under half the area of another.
  bool shrinks(size_t node) const;
  bool changes_material(size_t material) const;
  // The place of a channel that changes that camera while the shutter is open.
  std::optional<std::string> lens_change(size_t camera) const;

 private:
  Values values_;
  std::set<std::string> ever_true_;
  std::map<std::string, Peak> peaks_;
  std::map<std::string, std::string> lens_changes_;
};

}  // namespace ferry::gltf
