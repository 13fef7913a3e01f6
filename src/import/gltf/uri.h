#pragma once

#include "import/byte_source.h"
#include "import/json.h"
#include "import/udim.h"

namespace ferry::gltf {

// Finds the bytes that a document's URIs stand for. Data URIs may be most of a file, so they stay
// in it, and are decoded by range like any buffer.
class UriResolver {
 public:
  UriResolver(const ByteSource& json_text, std::filesystem::path folder);

  // The text to parse, in which each data URI has been replaced by a note of where it lies.
  // Throws BadInput if that is longer than `max_bytes`.
  std::string text_without_data(uint64_t max_bytes) const;

  ByteSource resolve(const Json& uri) const;
  // Whether it names a local file or UDIM set that is not there.
  bool is_missing(const Json& uri) const;
  // Finds the tiles of a URI whose `file_name` names a UDIM set.
  std::map<UdimNumber, ByteSource> resolve_set(const Json& uri) const;

  // The last part of a URI's path; empty for a data URI.
  static std::string file_name(const Json& uri);

 private:
  ByteSource json_text_;
  std::filesystem::path folder_;
};

}  // namespace ferry::gltf
