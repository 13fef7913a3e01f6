#include "client/outputs/hallmark.h"

#include <algorithm>
#include <charconv>
#include <cstring>

#include "base/error.h"
#include "base/units.h"
#include "render/image/image_output.h"

namespace ferry {
namespace {

constexpr uint64_t kHallmarkChunkBytes = 4 * kMegabyte;
constexpr uint64_t kUsualHeaderBytes = 64 * kKilobyte;

// A hallmark is RECIPE:HASH:FARM:RESTORES:TURN:PATH:ARTIST, in hexadecimal digits.
struct HallmarkField {
  std::string_view in(std::string_view text) const {
    return text.size() < start + size ? "" : text.substr(start, size);
  }
  uint64_t number_in(std::string_view text) const {
    uint64_t number = 0;
    std::from_chars(in(text).begin(), in(text).end(), number, 16);
    return number;
  }
  constexpr HallmarkField next(size_t digits) const { return {start + size + 1, digits}; }

  size_t start = 0;
  size_t size = 0;
};

constexpr HallmarkField kRecipeField{0, 32};
constexpr HallmarkField kHashField = kRecipeField.next(32);
constexpr HallmarkField kFarmField = kHashField.next(16);
constexpr HallmarkField kRestoresField = kFarmField.next(8);
constexpr HallmarkField kRankField = kRestoresField.next(16);
constexpr HallmarkField kPathField = kRankField.next(16);
constexpr HallmarkField kArtistField = kPathField.next(32);
constexpr size_t kHallmarkBytes = kArtistField.start + kArtistField.size;

std::string digits_of_path(const std::string& path) {
  return BlobId::of(bytes_of(without_case(path))).hex().substr(0, kPathField.size);
}

std::string digits_of_artist(const std::string& artist) {
  return BlobId::of(bytes_of(artist)).hex();
}

std::string with_hash(std::string hallmark, const BlobId& hash) {
  return hallmark.replace(kHashField.start, kHashField.size, hash.hex());
}

// Returns the attribute's offset and value. A Cryptomatte's manifest may come before it.
std::optional<std::pair<uint64_t, std::string>> find_hallmark(const ReadableBytes& file) {
  const std::string head = fmt::format("{0}{1}string{1}", kHallmarkAttribute, '\0');
  const uint64_t longest = head.size() + sizeof(uint32_t) + kHallmarkBytes;
  Bytes chunk;
  for (uint64_t offset = 0; offset + longest <= file.size; offset += chunk.size() - longest + 1) {
    chunk.resize(
        std::min(offset == 0 ? kUsualHeaderBytes : kHallmarkChunkBytes, file.size - offset));
    file.read(offset, chunk);
    const size_t at = text_of(chunk).find(head);
    if (at == std::string_view::npos || at + longest > chunk.size()) continue;
    uint32_t size = 0;
    std::memcpy(&size, &chunk[at + head.size()], sizeof(size));
    const size_t start = at + head.size() + sizeof(size);
    return {{offset + start,
             std::string(text_of(chunk).substr(start, std::min<size_t>(size, kHallmarkBytes)))}};
  }
  return std::nullopt;
}

// If the hallmark is within the file, it is hashed as that text with no hash.
BlobId hash_of_file(const ReadableBytes& file, std::optional<uint64_t> place,
                    const std::string& hallmark) {
  BlobHasher hasher;
  Bytes chunk;
  const auto add = [&](uint64_t offset, uint64_t end) {
    for (; offset < end; offset += chunk.size()) {
      chunk.resize(std::min(kHallmarkChunkBytes, end - offset));
      file.read(offset, chunk);
      hasher.add(chunk);
    }
  };
  add(0, place.value_or(file.size));
  if (!place) return hasher.id();
  hasher.add(bytes_of(with_hash(hallmark, {})));
  add(*place + hallmark.size(), file.size);
  return hasher.id();
}

}  // namespace

std::string Hallmark::blank(const Outputs::Target& target) {
  const WriterRank& rank = target.writer.rank;
  return fmt::format("{}:{}:{:016x}:{:08x}:{:016x}:{}:{}", target.recipe.hex(), BlobId().hex(),
                     rank.farm, rank.restores, rank.number, digits_of_path(target.path),
                     digits_of_artist(target.writer.artist));
}

std::string Hallmark::seal(File& file, const Outputs::Target& target) {
  const ReadableBytes bytes = ReadableBytes::of(file);
  std::optional<uint64_t> place;
  if (is_exr_name(target.path)) {
    const auto found = find_hallmark(bytes);
    if (!found || found->second.size() != kHallmarkBytes)
      throw Failure("{}: it was changed as it was written", file.path().string());
    place = found->first;
  }
  std::string hallmark = with_hash(blank(target), hash_of_file(bytes, place, blank(target)));
  if (place) file.write_at(*place, bytes_of(hallmark));
  return hallmark;
}

Hallmark::Hallmark(const OutputPlace::Found& file, const std::string& path)
    : file_(file), path_(path), text_(file.label) {
  if (!file.bytes || !is_exr_name(path)) return;
  if (const auto found = find_hallmark(*file.bytes)) std::tie(offset_, text_) = *found;
}

bool Hallmark::shows(const BlobId& recipe) const {
  return file_.bytes && kRecipeField.in(text_) == recipe.hex() && !kHashField.in(text_).empty() &&
         kHashField.in(text_) == hash_of_file(*file_.bytes, offset_, text_).hex();
}

bool Hallmark::can_be_sealed_again() const { return !offset_ || text_.size() == kHallmarkBytes; }

std::optional<WriterRank> Hallmark::rank() const {
  if (kPathField.in(text_) != digits_of_path(path_)) return std::nullopt;
  return WriterRank{kFarmField.number_in(text_),
                    static_cast<uint32_t>(kRestoresField.number_in(text_)),
                    kRankField.number_in(text_)};
}

bool Hallmark::is_of(const std::string& artist) const {
  return rank() && kArtistField.in(text_) == digits_of_artist(artist);
}

}  // namespace ferry
