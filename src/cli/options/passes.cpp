#include "cli/options/passes.h"

#include <fmt/format.h>

#include <set>

#include "base/frame_pattern.h"
#include "base/utf8.h"

namespace ferry {
namespace {

constexpr std::string_view kPlaceOfPass = "<pass>";

void put_in_place(std::string& path, std::string_view place, const std::string& text) {
  for (size_t at = path.find(place); at != std::string::npos;
       at = path.find(place, at + text.size()))
    path.replace(at, place.size(), text);
}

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

void Passes::require_apart(const std::string& path) const {
  if (path.empty()) return;
  std::set<std::filesystem::path> files;
  for (const Pass& pass : all_) {
    if (files.insert(std::filesystem::path(pass.in(path)).lexically_normal()).second) continue;
    throw BadInput("{}: several passes would be written here; put <pass> where its name is to go",
                   pass.in(path));
  }
}

}  // namespace ferry
