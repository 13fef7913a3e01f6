#pragma once

#include "base/hash.h"
#include "shading/shot/shot.h"

namespace ferry {

// Frames that have the same key cast mostly the same rays, and any ray meets the same thing in
// both. Every key of a shot and of a light counts, unless relit_keys.h has a row for it.
using ViewKey = BlobId;
ViewKey view_key(std::string_view artist, const BlobId& scene, const Shot& shot);

}  // namespace ferry
