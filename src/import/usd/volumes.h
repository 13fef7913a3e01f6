#pragma once

#include "bake/scene_sink.h"
#include "import/importer.h"
#include "import/usd/records.h"

namespace ferry::usd {

// Puts the bricks of a record into a prototype, and returns what places that in the volume's space.
// The record has a field, which is a program over some grids, and what that field stands for.
Transform pour_volume(const Record& record, AssetKey prototype, uint64_t memory, SceneSink& sink,
                      Warnings& warnings);

}  // namespace ferry::usd
