#pragma once

#include "bake/source.h"

namespace ferry {

// A cut-out is tested at its finest, but colour is averaged over many texels, and those that are
// cut away may hold anything: a file that is multiplied by its alpha has black there. This gives
// each of them the mean colour of the nearest texels that show. The two images must have the same
// mapping. If their sizes differ, the colours stay as they are.
ImageSource padded(const ImageSource& colors, const ImageSource& mask);

}  // namespace ferry
