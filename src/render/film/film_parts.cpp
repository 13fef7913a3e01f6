#include "render/film/film_parts.h"

#include <algorithm>

#include "render/film/closest_hits.h"
#include "render/film/depth_slabs.h"
#include "render/film/mattes.h"

namespace ferry {
namespace {

// Each row returns an empty part, or null if the shot does not ask for it. Stored tile states have
// their parts in this order, so add new rows at the end.
constexpr std::unique_ptr<FilmPart> (*kKindsOfPart[])(const Shot&) = {
    &Mattes::for_shot<NameKind::kObject>,   &ClosestHits::for_shot,
    &Mattes::for_shot<NameKind::kMaterial>, &Mattes::for_shot<NameKind::kAsset>,
    &Mattes::for_shot<NameKind::kInstance>, &DepthSlabs::for_shot,
};

}  // namespace

FilmParts::FilmParts(const Shot& shot) {
  for (const auto make : kKindsOfPart) {
    if (std::unique_ptr<FilmPart> part = make(shot)) parts_.push_back(std::move(part));
  }
}

FilmParts::FilmParts(const FilmParts& other) {
  for (const auto& part : other.parts_) parts_.push_back(part->clone());
}

void FilmParts::merge(const FilmParts& other) {
  FERRY_ASSERT(other.size() == size());
  for (size_t i = 0; i < size(); ++i) parts_[i]->merge(*other.parts_[i]);
}

void FilmParts::settle(uint32_t end) {
  if (end % kSamplesInARound != 0) return;
  for (const auto& part : parts_) part->settle();
}

bool FilmParts::forgets() const { return std::ranges::any_of(parts_, &FilmPart::forgets); }

void FilmParts::drop_pixels(const std::function<bool(Pixel)>& is_dropped) {
  for (const auto& part : parts_) part->drop_pixels(is_dropped);
}

bool FilmParts::empty() const { return std::ranges::all_of(parts_, &FilmPart::empty); }

void FilmParts::write(Bytes& out) const {
  if (parts_.empty()) put(out, uint8_t{0});
  for (const auto& part : parts_) part->write(out);
}

void FilmParts::read(ByteReader& reader, const PixelRect& rect) {
  if (parts_.empty() && reader.get<uint8_t>() != 0)
    throw BadInput("a tile has data that its shot does not ask for");
  for (const auto& part : parts_) part->read(reader, rect);
}

size_t FilmParts::bytes_in_a_unit() const {
  size_t bytes = 0;
  for (const auto& part : parts_) bytes += part->bytes_in_a_unit();
  return bytes;
}

size_t FilmParts::bytes_in_a_state(uint32_t samples) const {
  size_t bytes = 0;
  for (const auto& part : parts_) bytes += part->bytes_in_a_state(samples);
  return bytes;
}

void FilmParts::describe(Image& header) const {
  for (const auto& part : parts_) part->describe(header);
}

bool FilmParts::lists_names() const { return std::ranges::any_of(parts_, &FilmPart::lists_names); }

void FilmParts::list_names(ByteView index, Image& header) const {
  for (const auto& part : parts_) part->list_names(index, header);
}

void FilmParts::develop(const PixelRect& rect, uint32_t samples, Image& image) const {
  for (const auto& part : parts_) part->develop(rect, samples, image);
}

void FilmParts::develop_deep(const PixelRect& rect, uint32_t samples, Image& image) const {
  for (const auto& part : parts_) part->develop_deep(rect, samples, image);
}

std::vector<std::string> FilmParts::layers() const {
  std::vector<std::string> all;
  for (const auto& part : parts_) std::ranges::move(part->layers(), std::back_inserter(all));
  return all;
}

std::vector<Rgb> FilmParts::proof(const std::string& layer, const TileGrid& squares,
                                  uint32_t samples) const {
  const auto owner = std::ranges::find_if(
      parts_, [&](const auto& part) { return std::ranges::count(part->layers(), layer) > 0; });
  FERRY_ASSERT(owner != parts_.end());
  return (*owner)->proof(layer, squares, samples);
}

}  // namespace ferry
