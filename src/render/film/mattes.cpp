#include "render/film/mattes.h"

#include <algorithm>
#include <tuple>

namespace ferry {
namespace {

void merge(std::vector<Mattes::Cover>& covers) {
  const auto key = [](const Mattes::Cover& one) {
    return std::tuple(one.pixel.y, one.pixel.x, one.object);
  };
  std::ranges::sort(covers, {}, key);
  size_t kept = 0;
  for (const Mattes::Cover cover : covers) {
    if (kept > 0 && key(covers[kept - 1]) == key(cover)) {
      covers[kept - 1].samples += cover.samples;
    } else {
      covers[kept++] = cover;
    }
  }
  covers.resize(kept);
}

}  // namespace

void Mattes::add(const Cover& cover) {
  covers_.push_back(cover);
  if (covers_.size() < merge_at_) return;
  merge(covers_);
  merge_at_ = kLeastToMerge + covers_.size() * 3 / 2;
}

void Mattes::settle(uint32_t end) {
  if (end % kSamplesInARound != 0) return;
  const std::vector<Cover> all = ranked();
  covers_.clear();
  for (size_t i = 0; i < all.size(); ++i) {
    if (i < kRemembered || all[i - kRemembered].pixel != all[i].pixel) covers_.push_back(all[i]);
  }
}

std::vector<Mattes::Cover> Mattes::ranked() const {
  std::vector<Cover> all = covers_;
  merge(all);
  std::ranges::sort(all, {}, [](const Cover& one) {
    return std::tuple(one.pixel.y, one.pixel.x, ~one.samples, one.object);
  });
  return all;
}

}  // namespace ferry
