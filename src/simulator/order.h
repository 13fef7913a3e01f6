#pragma once

#include "protocol/api.pb.h"
#include "simulator/reference_film.h"
#include "simulator/timeline.h"
#include "simulator/toy_scene.h"

namespace ferry::simulator {

// A frame that an artist wants.
struct Order {
  Order(std::string request_key, const ToyScene& of, uint32_t tiles, uint32_t rows, Random& random,
        bool has_light_cache = false);
  // The frame of that number, from `fixed_shot`.
  Order(std::string request_key, const ToyScene& of, uint64_t number);
  // A shot that names no image.
  Order(std::string request_key, const ToyScene& of, Shot wanted);
  // The same frame, as another job.
  Order(std::string request_key, const Order& earlier);
  // The pilot picture of that frame, at this size.
  Order(const Order& frame, uint32_t width, uint32_t height);
  // The same view, under other lights.
  Order(std::string request_key, const Order& earlier, Random& random);

  std::string artist() const { return key.substr(0, key.find('/')); }
  // All that the farm must have to render it.
  std::vector<BlobId> blobs() const;

  const std::string key;
  const ToyScene& scene;
  BlobShelf files;  // The shot's JSON and images.
  const Shot shot;
  const std::string json;
  ReferenceFilm reference;
  uint32_t job = 0;  // Once the artist knows.
  uint32_t supersedes = 0;
  std::vector<pb::JobChange> changes;  // All that have been asked for.
  bool is_unwanted = false;            // The artist has tried to cancel it.
  bool is_delivered = false;           // The artist wants nothing more of it.
  bool is_discarded = false;           // The janitor has tried to have its job expire.
};

// A request, and the answer that a client got.
struct Exchange {
  Order* order;  // On whose behalf, if any.
  Time asked;
  pb::ApiRequest request;
  pb::ApiResponse response;

  bool is_ok() const { return response.status() == pb::ApiResponse::OK; }
  // Null unless the answer describes the order's job.
  const pb::JobInfo* job() const {
    return is_ok() && order != nullptr && response.has_job() ? &response.job() : nullptr;
  }
};

inline bool has_ended(const pb::JobInfo& job) { return job.state() >= pb::JobInfo::DONE; }

}  // namespace ferry::simulator
