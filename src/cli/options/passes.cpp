#include "cli/options/passes.h"

#include <fmt/format.h>

#include <unordered_map>

#include "base/frame_pattern.h"
#include "base/utf8.h"
#include "render/image/deep_image.h"

namespace ferry {
namespace {

constexpr std::string_view kPlaceOfPass = "<pass>";

void put_in_place(std::string& path, std::string_view place, const std::string& text) {
  for (size_t at = path.find(place); at != std::string::npos;
       at = path.find(place, at + text.size()))
    path.replace(at, place.size(), text);
}

// Refuses a file that it has been given before.
class FilesOfPasses {
 public:
  void add(const std::filesystem::path& file, const Pass& pass) {
    const auto [entry, is_new] = writers_.try_emplace(file, &pass);
    if (is_new) return;
    if (entry->second == &pass) {
      throw BadInput(
          "{}: several frames or files would be written here; give each a name of its own, with "
          "#### where its number is to go",
          file.string());
    }
    throw BadInput("{}: several passes would be written here; put <pass> where its name is to go",
                   file.string());
  }
  // Any frame's shot may ask for a deep file beside it.
  void add_image(const std::filesystem::path& file, const Pass& pass) {
    add(file, pass);
    if (const std::string deep = deep_name_beside(file); !deep.empty()) add(deep, pass);
  }

 private:
  std::unordered_map<std::string, const Pass*> writers_;
};

}  // namespace

std::string Pass::in(std::string path) const {
  if (path.find(kPlaceOfProduct) != std::string::npos) {
    if (!products_) throw BadInput("{}: only the file of a USD stage has products", path);
    const std::string whose = name().empty() ? "the stage" : "the pass " + name();
    if (products_->empty()) {
      throw BadInput(
          "{}: {} has no product with a productName, or has a deep one that is not named "
          "NAME.deep.exr beside NAME.exr; name the file yourself, or let a deep one have that name "
          "with --allow deep-images",
          path, whose);
    }
    if (products_->size() > 1) {
      throw BadInput(
          "{}: {} has the products {:.300}, and Ferry writes all their layers to one file; name "
          "that yourself",
          path, whose, as_plain_text(fmt::to_string(fmt::join(*products_, ", "))));
    }
    if (FramePattern(products_->front()).at(0).find('$') != std::string::npos) {
      throw BadInput("{}: Ferry expands no variable in {:.300}; name the file yourself", path,
                     as_plain_text(products_->front()));
    }
    put_in_place(path, kPlaceOfProduct, products_->front());
  }
  if (name().empty() && path.find(kPlaceOfPass) != std::string::npos)
    throw BadInput("{}: has a place for the name of a pass, and there is no --pass", path);
  put_in_place(path, kPlaceOfPass, name());
  return path;
}

Passes::Passes(const std::string& scene, const ImportOptions& import) {
  ImportOptions own = import;
  std::error_code ignored;
  if (!is_source_file(scene) || !std::filesystem::is_regular_file(scene, ignored))
    own.passes.clear();
  check_import_options(scene, own);
  for (const std::string& pass : import.passes) {
    own.passes = {pass};
    all_.emplace_back(own);
  }
  if (all_.empty()) all_.emplace_back(import);
}

void Passes::learn(const ProductsOfShots& products) {
  has_learnt_ = true;
  for (size_t i = 0; i < min(products.size(), all_.size()); ++i) all_[i].products_ = products[i];
}

bool Passes::can_name(const std::string& path) const {
  return has_learnt_ || path.find(kPlaceOfProduct) == std::string::npos;
}

void Passes::require_apart(const std::string& image, const std::string& stats,
                           std::span<const OutputFrame> frames) const {
  FilesOfPasses files;
  std::map<std::filesystem::path, std::filesystem::path> real_folders;
  const auto real_path_of = [&](const std::filesystem::path& file) {
    const auto [folder, is_new] = real_folders.try_emplace(file.parent_path());
    if (is_new)
      folder->second =
          std::filesystem::weakly_canonical(std::filesystem::absolute(file).parent_path());
    return folder->second / file.filename();
  };
  for (const Pass& pass : all_) {
    const std::string own_image = pass.in(image);
    const std::string own_stats = pass.in(stats);
    for (const OutputFrame frame : frames) {
      if (!image.empty()) files.add_image(real_path_of(numbered(own_image, frame)), pass);
      if (!stats.empty()) files.add(real_path_of(numbered(own_stats, frame)), pass);
    }
  }
}

void Passes::require_apart_on_a_farm(const std::string& pattern,
                                     std::span<const OutputFrame> frames) const {
  FilesOfPasses files;
  for (const Pass& pass : all_) {
    require_no_unexpanded_mark(pass.in(pattern));
    const FramePattern own(pass.in(pattern));
    for (const OutputFrame frame : frames)
      files.add_image(std::filesystem::path(own.at(frame.value())).lexically_normal(), pass);
  }
}

}  // namespace ferry
