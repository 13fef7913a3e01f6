#pragma once

#include <functional>

#include "base/hash.h"
#include "base/system/file.h"

// A hallmark shows that a file is one very image: it has the image's recipe, and a hash of the
// file. So a file that was cut short, damaged or painted over is not taken for the image. An EXR
// has the hallmark as an attribute, and is hashed with zeros in the place of the hash.
namespace ferry {

inline constexpr const char* kHallmarkAttribute = "ferry:hallmark";

// The bytes of a file or an object.
struct ReadableBytes {
  static ReadableBytes of(const File& file);

  uint64_t size = 0;
  std::function<void(uint64_t offset, std::span<uint8_t> into)> read;
};

// The attribute with which an EXR is written, and which `hallmark_exr` then completes.
std::string blank_hallmark(const BlobId& recipe);
void hallmark_exr(File& file, const BlobId& recipe);
bool has_hallmark(const ReadableBytes& file, const BlobId& recipe);

// The hallmark of a file that has no place for one.
std::string outer_hallmark(const ReadableBytes& file, const BlobId& recipe);

}  // namespace ferry
