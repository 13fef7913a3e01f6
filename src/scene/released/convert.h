#pragma once

#include <optional>

#include "scene/alpha_mask.h"
#include "scene/region.h"
#include "scene/scene_index.h"

// The readers of the formats that a released Ferry wrote, and this one does not (docs/formats.md).
namespace ferry::released {

// Replaces a region's blob with one of today's format, if it has such a format, and says whether.
// It throws BadInput with `name` if the blob is too damaged for that.
bool convert_region(Bytes& blob, const std::string& name);

// Each returns false, and has read nothing, unless the blob has such a format. What they give
// points into the blob. They throw BadInput if its sections do not fit, and leave it to the caller
// to check what the sections hold.
bool convert(SectionReader& reader, SceneIndex::Sections& index);
bool convert(SectionReader& reader, AlphaMask::Header& mask);

std::optional<std::string_view> index_tag_of(ByteView start);

}  // namespace ferry::released
