#pragma once

#include "import/gltf/decoded_store.h"

namespace ferry::gltf {

// Decodes a buffer view that has EXT_meshopt_compression, by the meshoptimizer library.
ByteSource decode_meshopt(const Json& extension, const ByteSource& compressed, DecodedStore& store);

}  // namespace ferry::gltf
