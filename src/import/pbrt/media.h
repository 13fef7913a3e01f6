#pragma once

#include <map>

#include "import/pbrt/statement.h"

namespace ferry::pbrt {

// A scene's named media. In pbrt a medium ends at the shapes around it, and in Ferry a volume ends
// with its voxels. So a grid becomes a volume if nothing cuts it, and a uniform medium if it fills
// a box.
class Media {
 public:
  explicit Media(const Context& context) : context_(context) {}

  void define(Statement statement, const Transform& to_world);

  // These two return false if no volume can stand for the medium there.
  bool fill_shape(const std::string& name, Statement& shape, const SourceMesh& mesh,
                  const Transform& to_world);
  bool fill_world(const std::string& name);

 private:
  struct Medium {
    Statement statement;
    Transform to_world;
    bool is_placed = false;
  };

  Medium* find(const std::string& name, std::string_view type);
  void place_grid(const std::string& name, Medium& medium);

  const Context& context_;
  std::map<std::string, Medium> media_;
};

}  // namespace ferry::pbrt
