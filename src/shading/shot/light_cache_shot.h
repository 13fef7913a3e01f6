#pragma once

#include "shading/shot/shot.h"

// What a shot alone says about its light cache. See journal/light-cache.md.
namespace ferry {

// How many paths train the shot's light cache. It is zero if the frame has no cache: the shot asks
// for none, its paths are too short to gain, or it is a draft, which would wait longer for the
// training than for its own samples. Only the last depends on the count of samples, and nothing
// depends on the crop. Two counts of samples share their first samples if this is the same for
// both.
uint32_t training_paths(const Shot& shot);
inline bool uses_light_cache(const Shot& shot) { return training_paths(shot) > 0; }

// The shot whose film trains the cache of a shot that uses one. It has one sample, so each pixel
// records one path. A bare shot gives a bare shot. Its text does not say that it is for training,
// so it must be derived wherever it is needed.
Shot training_shot(Shot shot);

// A cached light stands for paths of any further length and kind. So this throws BadInput, with the
// name of the layer, if an expression tells such paths apart by more than their light.
void check_layers_for_light_cache(const Shot& shot);

}  // namespace ferry
