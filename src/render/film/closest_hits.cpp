#include "render/film/closest_hits.h"

#include <fmt/format.h>

#include <cmath>

#include "render/image/image.h"

namespace ferry {
namespace {

float comparable(float value) { return std::isfinite(value) && value != 0 ? value : 0; }

std::string channel_of(const HitLayer& layer, size_t index) {
  return fmt::format("{}.{}", layer.name, layer.letters[index]);
}

}  // namespace

std::unique_ptr<FilmPart> ClosestHits::for_shot(const Shot& shot) {
  ClosestHits part;
  part.has_half_floats_ = shot.half_floats;
  for (const HitLayer& layer : closest_layers_of(shot.aovs)) {
    const bool is_depth = layer.name == "depth";
    part.layers_.push_back({layer, is_depth ? 0 : part.value_count_});
    if (!is_depth) part.value_count_ += layer.letters.size();
  }
  FERRY_ASSERT(part.value_count_ <= ClosestHit::kMostValues);
  return part.layers_.empty() ? nullptr : part.clone();
}

void ClosestHits::add_hit(Pixel pixel, const FirstHit& hit) {
  ClosestHit entry{pixel, {comparable(hit.depth)}};
  for (const auto& [kind, first] : layers_) {
    for (size_t i = 0; i < kind.letters.size(); ++i)
      entry.values[first + i] = comparable(kind.value(hit, static_cast<int>(i)));
  }
  add(entry);
}

void ClosestHits::write_entry(Bytes& out, const ClosestHit& hit) const {
  put(out, hit.values, value_count_ * sizeof(float));
}

ClosestHit ClosestHits::read_entry(ByteReader& reader, Pixel pixel) const {
  ClosestHit hit{pixel};
  for (size_t i = 0; i < value_count_; ++i) hit.values[i] = comparable(reader.get<float>());
  return hit;
}

size_t ClosestHits::bytes_in_a_state(uint32_t /*samples*/) const {
  return sizeof(Pixel) + value_count_ * sizeof(float);
}

void ClosestHits::describe(Image& header) const {
  for (const Layer& layer : layers_) {
    for (size_t i = 0; i < layer.kind.letters.size(); ++i) {
      const std::string channel = channel_of(layer.kind, i);
      header.channels.try_emplace(channel);
      if (has_half_floats_ && !layer.kind.is_length) header.half_channels.insert(channel);
    }
  }
}

void ClosestHits::develop(const PixelRect& rect, uint32_t /*samples*/, Image& image) const {
  const std::vector<ClosestHit> hits = listed();
  for (const auto& [kind, first] : layers_) {
    for (size_t i = 0; i < kind.letters.size(); ++i) {
      float* plane = image.cleared(channel_of(kind, i), rect);
      for (const ClosestHit& hit : hits)
        plane[image.place_of(hit.pixel.x, hit.pixel.y)] = hit.values[first + i];
    }
  }
}

std::vector<std::string> ClosestHits::layers() const {
  std::vector<std::string> names;
  names.reserve(layers_.size());
  for (const Layer& layer : layers_) names.emplace_back(layer.kind.name);
  return names;
}

std::vector<Rgb> ClosestHits::proof(const std::string& layer, const TileGrid& squares,
                                    uint32_t /*samples*/) const {
  std::vector<std::optional<ClosestHit>> closest(squares.count());
  for (const ClosestHit& hit : listed()) {
    std::optional<ClosestHit>& own = closest[squares.tile_of(hit.pixel)];
    if (!own || hit.values < own->values) own = hit;
  }
  const auto& [kind, first] =
      *std::ranges::find(layers_, layer, [](const Layer& one) { return one.kind.name; });
  std::vector<Rgb> colours(squares.count());
  for (size_t square = 0; square < colours.size(); ++square) {
    const std::array values = closest[square].value_or(ClosestHit{}).values;
    for (size_t i = 0; i < kind.letters.size(); ++i)
      colours[square][static_cast<int>(i)] = values[first + i];
    if (kind.letters.size() == 1) colours[square] = Rgb::gray(values[first]);
  }
  return colours;
}

}  // namespace ferry
