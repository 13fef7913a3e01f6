#include "render/film/depth_slabs.h"

#include <bit>
#include <limits>

#include "render/film/contribution.h"
#include "render/image/deep_image.h"

namespace ferry {
namespace {

constexpr auto kFarthest = std::bit_cast<uint32_t>(std::numeric_limits<float>::max());
constexpr size_t kMostVarintBytes = 5;

size_t bins_at(int level, std::span<const DepthSlab> slabs) {
  size_t bins = 1;
  for (size_t i = 1; i < slabs.size(); ++i)
    bins += slabs[i].front >> level != slabs[i - 1].front >> level ? 1 : 0;
  return bins;
}

// For the slabs of one pixel, in order. A level that was reached earlier is not stored: it joined
// two bins, and so some slab fits in no bin of a finer level.
int level_of(std::span<const DepthSlab> slabs) {
  uint32_t differing = 0;
  for (const DepthSlab& slab : slabs) differing |= slab.front ^ slab.back;
  int level = max<int>(DepthSlab::kFinestLevel, std::bit_width(differing));
  while (bins_at(level, slabs) > kMostDeepSamples) ++level;
  return level;
}

// Calls `visit` with each pixel's slabs.
void for_each_pixel(std::span<const DepthSlab> slabs, const auto& visit) {
  while (!slabs.empty()) {
    size_t count = 1;
    while (count < slabs.size() && slabs[count].pixel == slabs.front().pixel) ++count;
    visit(slabs.first(count));
    slabs = slabs.subspan(count);
  }
}

}  // namespace

std::unique_ptr<FilmPart> DepthSlabs::for_shot(const Shot& shot) {
  return shot.aovs.deep ? std::make_unique<DepthSlabs>() : nullptr;
}

void DepthSlabs::add_hit(Pixel pixel, const FirstHit& hit) {
  const uint32_t depth =
      hit.view_depth > 0 ? min(std::bit_cast<uint32_t>(hit.view_depth), kFarthest) : 0;
  add({pixel, depth, depth, 1});
}

std::vector<DepthSlab> DepthSlabs::listed() const {
  std::vector<DepthSlab> joined;
  for_each_pixel(ListedPart::listed(), [&](std::span<const DepthSlab> slabs) {
    const int level = level_of(slabs);
    joined.push_back(slabs.front());
    for (const DepthSlab& slab : slabs.subspan(1)) {
      if (slab.front >> level == joined.back().front >> level) {
        joined.back().absorb(slab);
      } else {
        joined.push_back(slab);
      }
    }
  });
  return joined;
}

void DepthSlabs::write_entry(Bytes& out, const DepthSlab& slab) const {
  put(out, slab.front);
  put_varints<2>(out, {slab.back - slab.front, slab.samples});
}

DepthSlab DepthSlabs::read_entry(ByteReader& reader, Pixel pixel) const {
  const auto front = reader.get<uint32_t>();
  const uint32_t thickness = reader.get_varint();
  if (front > kFarthest || thickness > kFarthest - front)
    throw BadInput("a deep sample's depth is out of range");
  return {pixel, front, front + thickness, reader.get_varint()};
}

size_t DepthSlabs::bytes_in_a_state(uint32_t samples) const {
  const size_t of_count = divide_up<size_t>(std::bit_width(samples), 7);
  return min(samples, kMostDeepSamples) *
         (sizeof(Pixel) + sizeof(uint32_t) + kMostVarintBytes + of_count);
}

// A slab's alpha is the share that it stops of the samples that reach it. So laying the slabs over
// each other gives the share of all samples that hit anything, which is the flat image's alpha.
void DepthSlabs::develop_deep(const PixelRect& rect, uint32_t samples, Image& image) const {
  const DeepPlanes<float> planes(
      [&](const std::string& channel) { return image.cleared(channel, rect); });
  for_each_pixel(listed(), [&](std::span<const DepthSlab> slabs) {
    const size_t place = image.place_of(slabs.front().pixel.x, slabs.front().pixel.y);
    planes.counts[place] = static_cast<float>(slabs.size());
    double reaching = samples;
    for (size_t rank = 0; rank < slabs.size(); ++rank) {
      const double stopped = slabs[rank].samples;
      const auto [alpha, front, back] = planes.samples[rank];
      alpha[place] = stopped < reaching ? static_cast<float>(stopped / reaching) : 1;
      front[place] = std::bit_cast<float>(slabs[rank].front);
      back[place] = std::bit_cast<float>(slabs[rank].back);
      reaching -= stopped;
    }
  });
}

}  // namespace ferry
