#include "simulator/order.h"

#include "shading/shot/shot_json.h"

namespace ferry::simulator {

Order::Order(std::string request_key, const ToyScene& of, uint32_t tiles, uint32_t rows,
             Random& random)
    : key(std::move(request_key)),
      scene(of),
      shot(draw_shot(scene, tiles, rows, random, files)),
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

std::vector<BlobId> Order::blobs() const {
  std::vector<BlobId> ids;
  for (const BlobShelf* shelf : {&scene.blobs, &files}) {
    for (const auto& entry : shelf->all()) ids.push_back(entry.first);
  }
  return ids;
}

}  // namespace ferry::simulator
