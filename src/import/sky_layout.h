#pragma once

#include "import/image_file.h"

namespace ferry {

// Returns a sky's image as a latitude-longitude map, which is what the renderer reads. A cube map
// is resampled, with its +z face in the middle, +y on top and +x a quarter of the way across, as in
// OpenEXR's latitude-longitude maps. Throws BadInput, which names the file, if Ferry does not read
// the layout or the image does not have that layout's shape.
TexelImage as_latitude_longitude(TexelImage image, std::string_view layout,
                                 const std::string& file);

}  // namespace ferry
