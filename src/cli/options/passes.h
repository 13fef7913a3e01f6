#pragma once

#include "cli/options/output_names.h"
#include "import/bake_files.h"

namespace ferry {

inline constexpr std::string_view kPlaceOfProduct = "<product>";

// One of the render passes of a command. A command with no --pass has one, which has no name.
class Pass {
 public:
  explicit Pass(ImportOptions import) : import_(std::move(import)) {}

  std::string name() const { return import_.passes.empty() ? "" : name_of_pass(import_.passes[0]); }
  // Those of the command, with only this pass.
  const ImportOptions& import() const { return import_; }
  // Returns the path with the pass's name for <pass>, and its product's for <product>. Throws
  // BadInput if it has no such name.
  std::string in(std::string path) const;

 private:
  friend class Passes;

  ImportOptions import_;
  std::optional<std::vector<std::string>> products_;
};

// The passes of `render` and `submit`. Each is a shot of one scene, which may be baked already.
class Passes {
 public:
  // Throws BadInput if an option of the import would be ignored.
  Passes(const std::string& scene, const ImportOptions& import);

  const std::vector<Pass>& all() const { return all_; }
  // Call it once the scene has been read.
  void learn(const ProductsOfShots& products);
  // Whether `Pass::in` can be asked about the path yet.
  bool can_name(const std::string& path) const;
  // Throws BadInput if two of the files that the passes write at those frames would be one, by
  // whatever pattern or link. Either name may be empty.
  void require_apart(const std::string& image, const std::string& stats,
                     std::span<const OutputFrame> frames) const;
  // The same for a pattern under a farm's outputs.
  void require_apart_on_a_farm(const std::string& pattern,
                               std::span<const OutputFrame> frames) const;

 private:
  std::vector<Pass> all_;
  bool has_learnt_ = false;
};

}  // namespace ferry
