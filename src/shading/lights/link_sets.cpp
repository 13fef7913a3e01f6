#include "shading/lights/link_sets.h"

#include <algorithm>

#include "base/error.h"

namespace ferry {

LinkSets::LinkSets(std::span<const Light> lights, Key key) : key_(key) {
  for (const Light& light : lights) {
    if (!(light.*key) || lists_.size() > kMost) continue;
    if (sets_.try_emplace(*(light.*key), lists_.size() + 1).second)
      lists_.push_back(&*(light.*key));
  }
}

LinkClass LinkTable::copy(LinkClass original) {
  const size_t count = class_count();
  const size_t most = most_classes(set_count_ - 1);
  if (count > most) {
    throw BadInput(
        "the lights' {} different lists sort the objects into more than {} classes; let more "
        "lights share a list",
        set_count_ - 1, most);
  }
  bits_.resize(bits_.size() + width());
  std::copy_n(&bits_[original * width()], width(), &bits_[count * width()]);
  return static_cast<LinkClass>(count);
}

void LinkTable::remove(LinkClass objects) {
  for (size_t i = 0; i < width(); ++i)
    bits_[objects * width() + i] = bits_[bits_.size() - width() + i];
  bits_.resize(bits_.size() - width());
}

}  // namespace ferry
