#pragma once

#include <optional>

#include "scene/alpha_mask.h"
#include "scene/region.h"
#include "scene/scene_index.h"

// The readers of the formats that a released Ferry wrote, and this one does not (docs/formats.md).
// They work in place: what they give points into the blob. So an old blob keeps its id and its size
// in memory, and can be passed on to a peer as it is.
namespace ferry::released {

// Each returns false, and has read nothing, unless the blob has such a format. They throw BadInput
// if its sections do not fit, and leave it to the caller to check what the sections hold.
bool convert(SectionReader& reader, RegionView& region);
bool convert(SectionReader& reader, SceneIndex::Sections& index);
bool convert(SectionReader& reader, AlphaMask::Header& mask);

std::optional<std::string_view> index_tag_of(ByteView start);

}  // namespace ferry::released
