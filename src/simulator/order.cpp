#include "simulator/order.h"

#include "protocol/stages.h"
#include "shading/shot/shot_json.h"

namespace ferry::simulator {
namespace {

// It draws no random number, so the other orders stay as they are.
Shot with_light_cache(Shot shot) {
  shot.light_cache = shot.seed % 11 < 3 ? LightCacheMode::kDeep : LightCacheMode::kOn;
  if (shot.seed % 13 < 3) shot.fog.density = 0.05;
  shot.light_cache_paths = 512 << shot.seed % 17 % 4;
  shot.bounces = max(shot.bounces, 2U);
  return shot;
}

}  // namespace

Order::Order(std::string request_key, const ToyScene& of, uint32_t tiles, uint32_t rows,
             Random& random, bool has_light_cache)
    : key(std::move(request_key)),
      scene(of),
      shot(has_light_cache ? with_light_cache(draw_shot(scene, tiles, rows, random, files))
                           : draw_shot(scene, tiles, rows, random, files)),
      json(shot_to_json(shot)),
      reference(scene.index, scene.blobs, shot, files) {
  files.put(bytes_of(json));
}

Order::Order(std::string request_key, const ToyScene& of, uint64_t number)
    : key(std::move(request_key)),
      scene(of),
      shot(fixed_shot(number, files)),
      json(shot_to_json(shot)),
      reference(scene.index, scene.blobs, shot, files) {
  files.put(bytes_of(json));
}

Order::Order(std::string request_key, const ToyScene& of, Shot wanted)
    : key(std::move(request_key)),
      scene(of),
      shot(std::move(wanted)),
      json(shot_to_json(shot)),
      reference(scene.index, scene.blobs, shot, files) {
  files.put(bytes_of(json));
}

Order::Order(std::string request_key, const Order& earlier)
    : key(std::move(request_key)),
      scene(earlier.scene),
      files(earlier.files),
      shot(earlier.shot),
      json(earlier.json),
      reference(scene.index, scene.blobs, shot, files) {}

Order::Order(std::string request_key, const Order& earlier, Random& random)
    : key(std::move(request_key)),
      scene(earlier.scene),
      shot(draw_relight(earlier.shot, random, files)),
      json(shot_to_json(shot)),
      reference(scene.index, scene.blobs, shot, files) {
  files.put(bytes_of(json));
}

// No promise says that a pilot is kept, so it counts as unwanted.
Order::Order(const Order& frame, uint32_t width, uint32_t height)
    : key(frame.key),
      scene(frame.scene),
      files(frame.files),
      shot(pilot_shot(frame.shot, width, height)),
      json(shot_to_json(shot)),
      reference(scene.index, scene.blobs, shot, files),
      job(pilot_number(frame.job)),
      is_unwanted(true) {}

std::vector<BlobId> Order::blobs() const {
  std::vector<BlobId> ids;
  for (const BlobShelf* shelf : {&scene.blobs, &files}) {
    for (const auto& entry : shelf->all()) ids.push_back(entry.first);
  }
  return ids;
}

}  // namespace ferry::simulator
