#pragma once

#include "render/film/mattes.h"
#include "render/image/image.h"
#include "scene/scene_names.h"

// The layers and attributes of Cryptomatte 1.2: for each pixel, the six objects that cover most of
// it.
namespace ferry {

void add_cryptomatte_layers(Image& image);
// Lets a compositor pick these objects by name. Any others can be picked in the picture.
void add_cryptomatte_manifest(const NameList& objects, Image& image);
void develop_cryptomatte(const Mattes& mattes, const PixelRect& rect, uint32_t samples,
                         Image& image);

}  // namespace ferry
