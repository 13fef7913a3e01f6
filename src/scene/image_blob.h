#pragma once

#include <optional>
#include <string>

#include "base/hash.h"
#include "base/texel_image.h"

// A whole image that a shot uses, such as an environment, as a blob.
namespace ferry {

Bytes encode_image_blob(const TexelImage& image);
TexelImage decode_image_blob(ByteView blob, const std::string& name);

// These two convert between a blob's id and its name in a shot. Any other name is a file's path.
std::string blob_reference(const BlobId& id);
std::optional<BlobId> parse_blob_reference(std::string_view image);

}  // namespace ferry
