#pragma once

#include <map>
#include <span>

#include "base/name_id.h"
#include "shading/shot.h"
#include "shading/surface_parameters.h"

namespace ferry {

// A shot's changes to the scene's materials. They leave emission and cut-outs alone, because the
// light table and the shadow rays depend on those.
class MaterialOverrides {
 public:
  // Where two give the same value, the later wins.
  explicit MaterialOverrides(std::span<const MaterialOverride> overrides);

  bool empty() const { return is_empty_; }
  // `parameters` are the material's, after its textures.
  void apply(NameId name, SurfaceParameters& parameters) const;

 private:
  bool is_empty_;
  MaterialOverride of_the_rest_;
  std::map<NameId, MaterialOverride> by_name_;
};

}  // namespace ferry
