#include "client/outputs/hallmark.h"

#include <algorithm>

#include "base/error.h"
#include "base/units.h"

namespace ferry {
namespace {

constexpr uint64_t kHallmarkChunkBytes = 4 * kMegabyte;
constexpr uint64_t kUsualHeaderBytes = 64 * kKilobyte;

std::string hallmark_of(const BlobId& recipe, const BlobId& hash) {
  return recipe.hex() + ":" + hash.hex();
}

// Returns the offset of the attribute's value. A Cryptomatte's manifest may come before it.
std::optional<uint64_t> find_hallmark(const ReadableBytes& file) {
  const std::string head = fmt::format("{0}{1}string{1}", kHallmarkAttribute, '\0');
  const uint64_t whole = head.size() + sizeof(uint32_t) + blank_hallmark({}).size();
  Bytes chunk;
  for (uint64_t offset = 0; offset + whole <= file.size; offset += chunk.size() - whole + 1) {
    chunk.resize(
        std::min(offset == 0 ? kUsualHeaderBytes : kHallmarkChunkBytes, file.size - offset));
    file.read(offset, chunk);
    if (const size_t at = text_of(chunk).find(head);
        at != std::string_view::npos && at + whole <= chunk.size())
      return offset + at + head.size() + sizeof(uint32_t);
  }
  return std::nullopt;
}

// It hashes `stand_in` in the place of the bytes at `place`.
BlobId hash_with(const ReadableBytes& file, uint64_t place, std::string_view stand_in) {
  BlobHasher hasher;
  Bytes chunk;
  const auto add = [&](uint64_t offset, uint64_t end) {
    for (; offset < end; offset += chunk.size()) {
      chunk.resize(std::min(kHallmarkChunkBytes, end - offset));
      file.read(offset, chunk);
      hasher.add(chunk);
    }
  };
  add(0, place);
  hasher.add(bytes_of(stand_in));
  add(place + stand_in.size(), file.size);
  return hasher.id();
}

}  // namespace

ReadableBytes ReadableBytes::of(const File& file) {
  return {file.size(), std::bind_front(&File::read_at, &file)};
}

std::string blank_hallmark(const BlobId& recipe) { return hallmark_of(recipe, {}); }

void hallmark_exr(File& file, const BlobId& recipe) {
  const ReadableBytes bytes = ReadableBytes::of(file);
  const std::optional<uint64_t> place = find_hallmark(bytes);
  if (!place) throw Failure("{}: it was changed as it was written", file.path().string());
  file.write_at(*place,
                bytes_of(hallmark_of(recipe, hash_with(bytes, *place, blank_hallmark(recipe)))));
}

bool has_hallmark(const ReadableBytes& file, const BlobId& recipe) {
  const std::optional<uint64_t> place = find_hallmark(file);
  if (!place) return false;
  const std::string blank = blank_hallmark(recipe);
  Bytes hallmark(blank.size());
  file.read(*place, hallmark);
  return text_of(hallmark).starts_with(recipe.hex()) &&
         text_of(hallmark) == hallmark_of(recipe, hash_with(file, *place, blank));
}

std::string outer_hallmark(const ReadableBytes& file, const BlobId& recipe) {
  return hallmark_of(recipe, hash_with(file, 0, ""));
}

}  // namespace ferry
